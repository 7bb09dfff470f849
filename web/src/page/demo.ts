/** The panel by which a newcomer to `panorelay demo` slows the link, kills a relay, and guides. */

import type { Viewer, ViewerElement } from "../index";

/** How long the picture is watched after a kill: far longer than any freeze that is promised. */
const WATCH_MS = 2500;

/** Adds the panel. The demo takes its orders at `port`. */
export function addDemoPanel(player: ViewerElement, port: number): void {
  player.append(document.querySelector<HTMLTemplateElement>("#demo")?.content ?? "");
  const [{ viewer }, button] = [player, player.querySelector("button")];
  const [rates, output] = [player.querySelector("fieldset"), player.querySelector("output")];
  if (!viewer || !button || !rates || !output) return;

  const guide = player.querySelector("a");
  guide?.addEventListener("click", (event) => {
    event.preventDefault();
    open(`http://127.0.0.1:${port}/guide`, "guide", "width=400,height=760");
  });
  const longestGapMs = watchGaps(viewer);
  rates.onchange = ({ target }) => {
    viewer.throttle(Number((target as HTMLInputElement).value) || undefined);
    player.focus();
  };
  button.onclick = async () => {
    const victim = viewer.link.relay?.id;
    player.focus();
    button.disabled = true;
    longestGapMs();
    const url = `http://127.0.0.1:${port}/kill/${victim}`;
    const answer = await fetch(url, { method: "POST" }).catch(() => undefined);
    output.value = answer?.ok ? `Killed relay ${victim}.` : "The demo has stopped.";
    if (answer?.ok) {
      await new Promise((resolve) => setTimeout(resolve, WATCH_MS));
      const successor = viewer.link.relay?.id;
      const outcome =
        successor === victim ? "No other has taken over." : `Relay ${successor} took over.`;
      output.value += ` ${outcome} Longest gap in the picture: ${Math.round(longestGapMs())} ms.`;
    }
    button.disabled = false;
  };
}

/** Returns a function that gives the longest time without a new frame since it was last called. */
function watchGaps(viewer: Viewer): () => number {
  let [lastFrame, lastMs, longestMs] = [-1, performance.now(), 0];
  const longest = () => Math.max(longestMs, performance.now() - lastMs);
  viewer.on("draw", ({ frame }) => {
    if (frame !== lastFrame) [lastFrame, lastMs, longestMs] = [frame, performance.now(), longest()];
  });
  return () => {
    const gapMs = longest();
    longestMs = 0;
    return gapMs;
  };
}
