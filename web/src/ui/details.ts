/** The overlay's panel: what the viewer is getting, and from where. */

import { TINTS } from "../draw/renderer";
import type { Relay, Uplink } from "../messages";
import type { Viewer } from "../viewer";

const LEVEL_NAMES = ["Base", "Low", "Middle", "Top"];
const TRANSPORT_NAMES = { webtransport: "WebTransport", websocket: "WebSocket" };
/** The chart has a bar for each change of the link, which comes a few times a second. */
const BARS = 60;

/** Keeps a panel up to date for as long as a viewer lives. */
export function bindDetails(panel: HTMLElement, viewer: Viewer): void {
  const write = (name: string, text: string | undefined) =>
    panel.querySelector(`[data-${name}]`)?.replaceChildren(text ?? "none");
  let rates: number[] = Array(BARS).fill(0);
  let [lastFrame, shownAtMs] = [-1, [] as number[]];

  panel.querySelector(".legend")?.replaceChildren(...LEVEL_NAMES.map(swatch));
  viewer.on("draw", ({ frame }) => {
    if (frame !== lastFrame) shownAtMs.push(performance.now());
    lastFrame = frame;
  });
  viewer.on("turn", ({ sharpMs }) => {
    write("turn", Number.isFinite(sharpMs) ? `${Math.round(sharpMs)} ms` : "over 2 s");
  });
  viewer.on("change", () => {
    const { link, levels, limits } = viewer;
    rates = [...rates.slice(1), link.rate];
    shownAtMs = shownAtMs.filter((atMs) => atMs > performance.now() - 2000);
    write("rate", `${(link.rate / 1e6).toFixed(link.rate < 1e8 ? 1 : 0)} Mbit/s`);
    write("relay", describe(link.relay));
    write("standby", describe(link.standby));
    write("transport", link.transport && TRANSPORT_NAMES[link.transport]);
    const parts = viewer.showsOriginal ? "the camera's own" : `${levels.size} tiles`;
    write("picture", `${parts}, ${Math.round(shownAtMs.length / 2)} frames/s`);
    write("uplink", link.uplink ? describeUplink(link.uplink) : "–");
    const speed = limits.levels ? `, ${limits.levels} of 3 levels` : "";
    write("device", `up to ${limits.decoders} decoders${speed}`);
    const top = Math.max(1, ...rates);
    const bars = rates.map((rate, bar) => `M${bar + 0.5} 1V${0.97 - (0.97 * rate) / top}`);
    panel.querySelector("path")?.setAttribute("d", bars.join(""));
  });
}

const describe = (relay: Relay | null) => (relay ? `${relay.id} at ${relay.address}` : undefined);

/**
 * Which levels the camera leaves out, and the bandwidth that is too little for them. One that is enough is not
 * told, since it may be an ingest's, and far above that of the camera which pushes there.
 */
export function describeUplink({ bandwidth, levels }: Uplink): string {
  const named = (coverage: string) =>
    LEVEL_NAMES.slice(1)
      .filter((_, level) => levels[level] === coverage)
      .join(", ")
      .toLowerCase();
  const [partial, none] = [named("partial"), named("none")];
  return [
    (partial || none) &&
      bandwidth > 0 &&
      `${(bandwidth / 1e6).toFixed(bandwidth < 1e8 ? 1 : 0)} Mbit/s up`,
    partial && `${partial} in part`,
    none && `${none} left out`,
    !partial && !none && "all levels",
  ]
    .filter(Boolean)
    .join("; ");
}

function swatch(name: string, index: number): HTMLElement {
  const item = document.createElement("li");
  item.textContent = name;
  item.style.setProperty("--tint", `rgb(${TINTS[index]?.join(" ")})`);
  return item;
}
