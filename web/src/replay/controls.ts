/** The player's time line, buttons and keys for a recording. */

import { find, setText } from "../dom";
import type { Invitation } from "../messages";
import { trusted } from "../policy";
import { gaze } from "../sphere";
import { reword } from "../strings";
import { expiryOf } from "../token";
import type { Toast } from "../ui/toast";
import type { Notices } from "../ui/words";
import style from "./controls.css?inline";
import markup from "./controls.html?raw";
import type { Gap } from "./timeline";
import { Replay } from "./viewer";
import { clock, IN_CALL_NOTICES, NOTICES, span } from "./words";

/** How far the keys J and L go, and the arrow keys on the time line. A live call is left this far behind. */
const JUMP_S = 10;
/** A shorter wait for a relay is not mentioned. */
const PATIENCE_MS = 1000;

/** Starts the replay that an element's attributes describe. */
export function replayOn(
  element: HTMLElement,
  canvas: HTMLCanvasElement,
  invitation: Invitation,
): Replay {
  const number = (name: string) => Number(element.getAttribute(name));
  const recording = element.getAttribute("recording");
  if (!recording) return new Replay(canvas, { ...invitation, recording: "live", at: -JUMP_S });
  const [at, paused] = [number("at"), element.hasAttribute("paused")];
  const replay = new Replay(canvas, { ...invitation, recording, take: number("take"), at, paused });
  replay.eye.gaze = gaze(number("yaw"), number("pitch"));
  return replay;
}

/** Adds the controls to an element's player, and returns the words for a recording's statuses. */
export function bindReplay(
  element: HTMLElement,
  root: ShadowRoot,
  replay: Replay,
  toast: Toast,
): Notices {
  const [player, sheet] = [find(root, ".player"), new CSSStyleSheet()];
  sheet.replaceSync(style);
  root.adoptedStyleSheets = [...root.adoptedStyleSheets, sheet];
  player.insertAdjacentHTML("beforeend", trusted().createHTML(markup));
  setText(player, ".live", "Replay");
  replay.canvas.ariaLabel = "Recorded 360° video. Drag or use the arrow keys to look around.";
  reword(player);
  find(player, "#to-live").hidden = Boolean(element.getAttribute("recording"));
  find(player, "#to-live").onclick = () => find(player, "#back").click();
  // A closed call has nothing to go back in, and may be opened again.
  replay.on("change", () => {
    if (!element.getAttribute("recording") && replay.reason === "closed")
      queueMicrotask(() => player.isConnected && find(player, "#back").click());
  });
  bindButtons(player, replay);
  showHeader(player, replay);
  bindTimeLine(player, replay);
  bindKeys(player, replay);
  bindMoment(find(player, "#moment"), element.getAttribute("link"), replay, toast);
  showHolds(find(player, ".hold"), replay);
  announceBreaks(replay, toast);
  replay.onLookHere = () => toast("The guide is showing something. Live returns to the call.");
  return element.getAttribute("recording") ? NOTICES : IN_CALL_NOTICES;
}

function bindButtons(player: HTMLElement, replay: Replay): void {
  const [play, speed] = [find(player, "#play"), find(player, "#speed")];
  play.onclick = () => {
    replay.paused = !replay.paused && !replay.ended;
    if (replay.ended) replay.currentTime = 0;
  };
  speed.onclick = () => {
    replay.playbackRate = replay.playbackRate === 1 ? 2 : 1;
  };
  find(player, "#step-back").onclick = () => replay.step(-1);
  find(player, "#step-on").onclick = () => replay.step(1);
  replay.on("time", () => {
    play.ariaPressed = String(!replay.paused && !replay.ended);
    speed.ariaPressed = String(replay.playbackRate > 1);
  });
}

function bindTimeLine(player: HTMLElement, replay: Replay): void {
  const slider = find<HTMLInputElement>(player, "#time");
  let [isDragged, marked] = [false, ""];
  // A drag seeks again only once the last seek has brought its picture.
  slider.oninput = () => {
    isDragged = true;
    if (!replay.loading) replay.currentTime = slider.valueAsNumber;
    show();
  };
  slider.onchange = () => {
    isDragged = false;
    replay.currentTime = slider.valueAsNumber;
  };
  const show = () => {
    const { duration, gaps, restarts } = replay;
    slider.max = String(duration);
    if (!isDragged) slider.valueAsNumber = replay.currentTime;
    slider.ariaValueText = clock(slider.valueAsNumber);
    setText(player, ".clock", `${clock(slider.valueAsNumber)} / ${clock(duration)}`);
    const state = [duration, restarts.length, gaps.length, Object.values(gaps.at(-1) ?? {})].join();
    if (state === marked) return;
    marked = state;
    find(player, ".marks").replaceChildren(
      ...gaps.map((it) => mark(it.cause, it.startS / duration, it.endS / duration)),
      ...restarts.map(({ atS }) => mark("take", atS / duration, atS / duration)),
    );
  };
  replay.on("time", show);
}

function mark(className: string, from: number, to: number): HTMLElement {
  const element = Object.assign(document.createElement("i"), { className });
  Object.assign(element.style, { left: `${100 * from}%`, width: `${100 * (to - from)}%` });
  return element;
}

function bindKeys(player: HTMLElement, replay: Replay): void {
  const press = (id: string) => () => find(player, id).hidden || find(player, id).click();
  const jump = (byS: number) => () => {
    replay.currentTime += byS;
  };
  const anywhere: Record<string, () => void> = {
    " ": press("#play"),
    k: press("#play"),
    ",": press("#step-back"),
    ".": press("#step-on"),
    x: press("#speed"),
    c: press("#moment"),
    j: jump(-JUMP_S),
    l: jump(JUMP_S),
    Home: jump(-Number.MAX_VALUE),
    End: jump(Number.MAX_VALUE),
  };
  const onTimeLine = { ...anywhere, ArrowLeft: jump(-JUMP_S), ArrowRight: jump(JUMP_S) };
  player.addEventListener("keydown", (event) => {
    const { target, ctrlKey, metaKey, altKey } = event;
    const key = event.key.length === 1 ? event.key.toLowerCase() : event.key;
    const keys: typeof anywhere = target === find(player, "#time") ? onTimeLine : anywhere;
    const isTyped = keys === anywhere && target instanceof HTMLInputElement;
    const pressesButton = key === " " && target instanceof HTMLButtonElement;
    if (!keys[key] || isTyped || pressesButton || ctrlKey || metaKey || altKey) return;
    event.preventDefault();
    keys[key]();
  });
  // A click must not take the arrow keys away from the picture.
  find(player, ".replay").onpointerup = () => replay.canvas.focus({ preventScroll: true });
}

/** `link` is the address of a page that reads `at`, `yaw` and `pitch` from after its `#`. */
function bindMoment(button: HTMLElement, link: string | null, replay: Replay, toast: Toast): void {
  button.hidden = !link;
  button.onclick = () => {
    const url = new URL(link ?? "", location.href);
    const [settings, { yawDeg, pitchDeg }] = [
      new URLSearchParams(url.hash.slice(1)),
      replay.eye.gaze,
    ];
    const moment = {
      take: replay.moment.take ?? 0,
      at: replay.moment.atS.toFixed(3),
      yaw: yawDeg.toFixed(),
      pitch: pitchDeg.toFixed(),
    };
    for (const [name, value] of Object.entries(moment)) {
      url.searchParams.delete(name);
      settings.set(name, String(Number(value)));
    }
    url.searchParams.delete("paused");
    if (replay.paused) settings.set("paused", "");
    else settings.delete("paused");
    url.hash = String(settings);
    const copied = `A link to ${clock(replay.currentTime)} and this direction is copied.`;
    const expiry = expiryOf(settings.get("token") ?? url.searchParams.get("token"));
    navigator.clipboard.writeText(url.href).then(
      () => toast(expiry ? `${copied} It works until ${date(expiry)}.` : copied),
      () => prompt("Copy this link.", url.href),
    );
  };
}

const date = (ms: number) =>
  new Date(ms).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });

/** Says beside a recording's title when it began. In a call, the mark that this is not live never fades. */
function showHeader(player: HTMLElement, replay: Replay): void {
  find(player, ".live").classList.toggle("mark", replay.isInCall);
  if (replay.isInCall) return;
  const when = find(player, "header").appendChild(document.createElement("time"));
  replay.on("time", () => {
    const beganMs = replay.takes[0]?.beganMs;
    if (beganMs && !when.textContent) when.textContent = date(beganMs);
  });
}

/** Says why the picture stands, when the user has not paused it. */
function showHolds(panel: HTMLElement, replay: Replay): void {
  const skip = find(panel, "#skip");
  let loadedMs = performance.now();
  const show = () => {
    const { missing, loading } = replay;
    if (!loading) loadedMs = performance.now();
    const wait = performance.now() - loadedMs > PATIENCE_MS ? describeWait(replay) : "";
    const end =
      replay.isInCall && replay.ended && "The recording ends here. Live returns to the call.";
    setText(panel, "p", missing ? describeMissing(missing) : end || wait);
    skip.hidden = !missing || missing.endS >= replay.duration;
  };
  skip.onclick = () => {
    replay.currentTime = replay.missing?.endS ?? replay.currentTime;
  };
  replay.on("time", show);
  replay.on("change", show);
}

function describeWait({ isComplete, duration, currentTime, take }: Replay): string {
  const isAtLastFrame = (duration - currentTime) * (take?.fps ?? 1) < 1.5;
  return isAtLastFrame && !isComplete
    ? "Nothing more is saved yet. Waiting for the camera…"
    : "Loading…";
}

function describeMissing({ startS, endS, cause }: Gap): string {
  const part = `From ${clock(startS)}, at least ${span(endS - startS)} of this recording`;
  return cause === "lost" ? `${part} is lost.` : `${part} is out of reach. This page keeps trying.`;
}

/** Says what playing has just passed over. */
function announceBreaks(replay: Replay, toast: Toast): void {
  let beforeS = Number.NaN;
  replay.on("time", () => {
    const [fromS, atS, fps] = [beforeS, replay.currentTime, replay.take?.fps ?? 1];
    const isPassed = (startS: number, endS: number) =>
      fromS < startS && startS - fromS < (2 * replay.playbackRate) / fps && endS <= atS;
    beforeS = atS;
    const gap = replay.gaps.find((it) => it.cause === "unsaved" && isPassed(it.startS, it.endS));
    const cause = replay.isInCall ? "You were away, or the camera" : "The camera";
    if (gap) toast(`${cause} did not save ${span(gap.endS - gap.startS)} here.`);
    const again = replay.restarts.find((it) => isPassed(it.atS, it.atS));
    if (again)
      toast(`The camera started again, at ${new Date(again.filmedMs).toLocaleTimeString()}.`);
  });
}
