/** Another site's use of the player. `package.test.ts` compiles it against the built types. */

import { type Status, Viewer } from "panorelay-viewer";

const canvas = document.createElement("canvas");
const viewer = new Viewer(canvas, { relay: "/", call: "hall", delay: "shortest" });
export const status: Status = viewer.status;
viewer.on("turn", ({ sharpMs }) => sharpMs.toFixed());
document.createElement("panorelay-viewer").viewer?.close();
// @ts-expect-error: there is no such delay.
new Viewer(canvas, { relay: "/", call: "hall", delay: "none" });
