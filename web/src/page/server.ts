/**
 * What only the API knows of a call, such as its title. For a call that it did not make the requests
 * fail, and the page does without.
 */

import { instantiate } from "../dom";
import type { Notices, ViewerElement } from "../index";
import { announceTalking } from "../live/talking";
import {
  Api,
  type Call,
  type CallSummary,
  DELETED,
  NotFound,
  STATE_TIMEOUT_MS,
  Unauthorized,
} from "../owner/api";
import { preloadReplay } from "../ui/element";

/** How often the guide asks how the camera stands, or who may open a closed call. */
const GUIDE_REFRESH_MS = 2000;
/** How often its microphone is looked at. Nobody speaks sooner after turning that on. */
const MICROPHONE_LOOK_MS = 100;
const RECORDED = "You are in. The call begins when the camera starts, and it will be recorded.";
const deleted = { title: "This call has been deleted", text: "Its links no longer work." };
const WHEN_DELETED: Notices = {
  revoked: deleted,
  replaced: deleted,
  expired: deleted,
  closed: deleted,
  ended: deleted,
};

export function followServer(player: ViewerElement): void {
  const api = new Api(player.getAttribute("token") ?? "");
  let [isKnown, isElsewhere, seen] = [false, false, ""];
  const refresh = async () => {
    const standing = player.viewer?.reason ?? player.viewer?.status ?? "";
    // All viewers of a call change status at once, so they ask only when the answer may be new.
    const isDue = standing !== seen && !isElsewhere && (!isKnown || standing in WHEN_DELETED);
    seen = standing;
    if (!isDue) return;
    try {
      await showSummary(player, api);
      isKnown = true;
    } catch (error) {
      isElsewhere = error instanceof NotFound;
      // Its recordings stay.
      if ((error as Error).message === DELETED && !player.hasAttribute("recording"))
        player.notices = WHEN_DELETED;
    }
  };
  player.addEventListener("status", refresh);
  void refresh();
  if (player.hasAttribute("guide")) informGuide(player, api, () => isKnown);
}

const summaryPath = (player: ViewerElement) =>
  `viewer/${encodeURIComponent(player.getAttribute("call") ?? "")}`;

async function showSummary(player: ViewerElement, api: Api): Promise<void> {
  const { title, record } = await api.request<CallSummary>("GET", summaryPath(player));
  document.title = `${title} · panorelay`;
  player.setAttribute("call-title", title);
  if (!record) return;
  player.notices = { waiting: { text: RECORDED } };
  if (player.getAttribute("video") === "off") return;
  // The link is idle until the camera starts.
  const prepare = () => player.viewer?.status === "waiting" && preloadReplay();
  player.addEventListener("status", prepare);
  prepare();
}

/**
 * Gives the guide a button to open a call that it has ended, and an ingest's word on its camera. That
 * replaces the uplink which relays measure, since they see only the link from the ingest.
 */
function informGuide(player: ViewerElement, api: Api, hasServer: () => boolean): void {
  const button = player.appendChild(instantiate("reopen"));
  const line = Object.assign(document.createElement("span"), { slot: "camera" });
  // Only the token of the guide's link may ask who has closed the call.
  const refused = new Set<string>();
  const ask = <Answer>(path: string, isDue: boolean) => {
    if (!isDue || !hasServer() || refused.has(path)) return undefined;
    return api.request<Answer>("GET", path, { timeoutMs: STATE_TIMEOUT_MS }).catch((error) => {
      if (error instanceof Unauthorized) refused.add(path);
      return undefined;
    });
  };
  const refresh = async () => {
    const { reason, status } = player.viewer ?? {};
    button.hidden = (await ask<Call>("guide", reason === "closed"))?.closed_by !== "guide";
    const summary = await ask<CallSummary>(summaryPath(player), status === "live");
    if (!summary?.camera_problem) return line.remove();
    player.appendChild(line).textContent = `Camera: ${summary.camera_problem}`;
  };
  button.onclick = () =>
    api.request("POST", "guide/open").then(refresh, (error: Error) => alert(error.message));
  setInterval(refresh, GUIDE_REFRESH_MS);
  const announce = announceTalking(player.getAttribute("call") ?? "");
  setInterval(() => announce(player.viewer?.room.presence.microphone ?? false), MICROPHONE_LOOK_MS);
}
