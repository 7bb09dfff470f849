/** `<panorelay-viewer>`: a viewer with its buttons, its messages and its overlay. */

import { complain } from "../clean";
import { find, setText } from "../dom";
import { bindMotion, hasMotion } from "../input/motion";
import { loadOnce, REPLAY_WASM_URL } from "../loading";
import { trusted, UNTRUSTED } from "../policy";
import { gaze } from "../sphere";
import { reword, type Strings, tables } from "../strings";
import { Viewer } from "../viewer";
import { hasHeadset } from "../xr/headset";
import { bindDetails } from "./details";
import { bindFading } from "./fading";
import guideStyle from "./guide.css?inline";
import style from "./player.css?inline";
import markup from "./player.html?raw";
import { bindRoom } from "./room";
import roomStyle from "./room.css?inline";
import roomMarkup from "./room.html?raw";
import { type Toast, toastIn } from "./toast";
import { type Notices, noticeOf } from "./words";

/** How long the browser has to read a snapshot that it is saving. */
const DOWNLOAD_MS = 60_000;
const NOTES_DELAY_MS = 500;
const ZOOM_STEP = 1.3;
const SHORTCUTS: Record<string, string> = {
  m: "sound",
  i: "details",
  f: "fullscreen",
  p: "snapshot",
  b: "back",
};

/** A site that renders on its server imports the player there too, where no element exists. */
const BaseElement: typeof HTMLElement = globalThis.HTMLElement ?? Object;

/** Loads what plays recordings, which lies beside this script. */
export const loadReplay = () => import("../replay/replay");

/** Loads what *Go back* needs while the relay that the page came from still lives. */
export function preloadReplay(): void {
  // A browser never tries a failed import again, so that comes second. *Go back* tells of a failure.
  loadOnce(REPLAY_WASM_URL).then(loadReplay).catch(console.warn);
}

/** Does that once a recorded call has tiles, which show that the link has room beside the base. */
function prepareGoingBack(viewer: Viewer): void {
  let isAsked = false;
  viewer.on("change", () => {
    if (isAsked || !viewer.room.isRecorded || viewer.levels.size === 0) return;
    isAsked = true;
    preloadReplay();
  });
}

/** Loads messages and notes once the first picture has had the link to itself, and adds them to a player. */
function prepareNotes(element: HTMLElement, root: ShadowRoot, viewer: Viewer): void {
  let isAsked = false;
  const load = async () => {
    const { bindNotes } = await import("../notes/notes");
    if ((element as ViewerElement).viewer === viewer) bindNotes(element, root, viewer);
  };
  viewer.on("change", () => {
    if (isAsked || (viewer.status !== "live" && viewer.status !== "reconnecting")) return;
    isAsked = true;
    setTimeout(() => load().catch(console.warn), NOTES_DELAY_MS);
  });
}

function transportOf(text: string | null): "websocket" | "webtransport" | undefined {
  if (text === "websocket" || text === "webtransport") return text;
  if (text)
    complain(`transport is ignored, since it must be websocket or webtransport, and not ${text}`);
  return undefined;
}

/**
 * Attributes: `call`; `call-title`; `relay`, the page's own origin if absent; `token`; `transport`;
 * `delay`; `name`; `guide`; `video="off"`; `details`, which opens the overlay; and `recording`, with `take`, `at`,
 * `yaw`, `pitch`, `paused` and `link`. They are read when
 * the element joins a document, and `token` and `call-title` whenever they change.
 */
export class ViewerElement extends BaseElement {
  static readonly observedAttributes = ["token", "call-title"];
  /** The picture, while the element is in a document. */
  viewer: Viewer | undefined;
  private readonly root = this.attachShadow({ mode: "open" });
  private motion: AbortController | undefined;
  private wakeLock: WakeLockSentinel | undefined;
  private ownNotices: Notices = {};
  /** A recording's words, while one is played. */
  private replayNotices: Notices | undefined;

  constructor() {
    super();
    // A script that ran before this one has set a plain property, which would hide the setter.
    for (const name of ["notices", "strings"] as const) {
      const early = Object.getOwnPropertyDescriptor(this, name);
      if (early && Reflect.deleteProperty(this, name)) this[name] = early.value;
    }
  }

  connectedCallback(): void {
    if (this.getAttribute("recording")) this.openReplay();
    else this.open();
  }

  private openReplay(): void {
    loadReplay().then(
      (replay) => this.isConnected && this.open(replay),
      () => {
        const why = "The player's file replay.js could not be loaded.";
        if (this.viewer) toastIn(this.find(".toast"))(why);
        else this.fail(why);
      },
    );
  }

  /** Shows the live call, or a recording if it is given what plays those, in place of what it has shown. */
  private open(replay?: Awaited<ReturnType<typeof loadReplay>>): void {
    const [before, hadSound] = [this.viewer, this.viewer?.sound];
    const hasCutMicrophone =
      before && (before.room.presence.microphone || !this.find(".microphone-cut").hidden);
    const seat = before?.handOver();
    this.disconnectedCallback();
    if (!this.render()) return;
    const video = this.getAttribute("video") !== "off";
    this.find(".player").classList.toggle("no-video", !video);
    this.find(".people").hidden = video;
    if (!video) this.keepAwake();
    const canvas = this.find<HTMLCanvasElement>("canvas");
    const invitation = {
      relay: this.getAttribute("relay") ?? location.origin,
      call: this.getAttribute("call") ?? "",
      token: this.getAttribute("token") ?? undefined,
      transport: transportOf(this.getAttribute("transport")),
      delay: this.getAttribute("delay") === "shortest" ? "shortest" : "auto",
      name: before?.room.presence.name ?? this.getAttribute("name") ?? undefined,
      guide: this.hasAttribute("guide"),
      video,
    } as const;
    const played = replay?.replayOn(this, canvas, invitation);
    const viewer = played ?? new Viewer(canvas, invitation);
    this.viewer = viewer;
    prepareGoingBack(viewer);
    prepareNotes(this, this.root, viewer);
    this.showTitle();
    bindDetails(this.find(".details"), viewer);
    const onName = (detail: string) => this.dispatchEvent(new CustomEvent("name", { detail }));
    const toast = toastIn(this.find(".toast"));
    bindRoom(this.find(".player"), viewer, toast, onName);
    this.bindButtons(viewer);
    this.bindSnapshot(viewer, toast);
    this.bindHeadset(viewer, toast);
    this.bindPresence(viewer);
    this.replayNotices = played && replay?.bindReplay(this, this.root, played, toast);
    this.find("#back").onclick = () => {
      if (played && !this.getAttribute("recording")) this.open();
      else if (video && viewer.room.hasRecording) this.openReplay();
    };
    if (before) {
      viewer.takeOver(seat);
      this.find(".microphone-cut").hidden = !hasCutMicrophone;
      if (before.room.presence.hand) viewer.room.raiseHand(true);
      viewer.eye.gaze = before.eye.gaze;
      viewer.eye.zoom(Math.max(...viewer.eye.fov) / Math.max(...before.eye.fov));
      if (hadSound) this.find("#sound").click();
      this.focus();
    }
    viewer.on("change", () => this.showStatus(viewer));
    viewer.on("draw", () => this.showHeading(viewer));
    this.showStatus(viewer);
    // `details` gains a view of the tiles' levels and the link; its cost was not measured. Off
    // because it covers part of the picture. Turn it on to see why a picture is soft. No journal
    // entry covers it.
    if (this.hasAttribute("details")) this.find("#details").click();
  }

  attributeChangedCallback(name: string): void {
    if (!this.viewer) return;
    if (name === "token") this.viewer.token = this.getAttribute("token") ?? "";
    else this.showTitle();
  }

  disconnectedCallback(): void {
    this.viewer?.close();
    this.viewer = undefined;
    this.motion?.abort();
    void this.wakeLock?.release();
  }

  /** Gives the keys to the picture. */
  override focus(): void {
    this.root.querySelector("canvas")?.focus({ preventScroll: true });
  }

  /** Words to show for some statuses in place of the player's own. */
  set notices(notices: Notices) {
    this.ownNotices = notices;
    if (this.viewer) this.showStatus(this.viewer);
  }

  /** Words to show in place of any of the player's English ones. Set it once, as early as you can. */
  set strings(strings: Strings) {
    tables.set(this.root, strings);
    reword(this.root);
  }

  /** Puts the markup in place, and returns whether the site's policy has allowed that. */
  private render(): boolean {
    // Unlike a `<style>`, this needs nothing of the site's policy.
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(style + roomStyle + guideStyle);
    this.root.adoptedStyleSheets = [sheet];
    try {
      this.root.innerHTML = trusted().createHTML(markup.replace("<!-- room -->", roomMarkup));
      reword(this.root);
      return true;
    } catch {
      this.fail(UNTRUSTED);
      return false;
    }
  }

  /** Shows why there is no player at all. */
  private fail(textContent: string): void {
    const notice = { className: "notice", role: "status", textContent };
    this.root.replaceChildren(Object.assign(document.createElement("p"), notice));
    complain(textContent);
    this.dispatchEvent(new CustomEvent("status", { detail: "blocked" }));
  }

  private bindButtons(viewer: Viewer): void {
    const { eye } = viewer;
    this.find("#zoom-in").onclick = () => eye.zoom(ZOOM_STEP);
    this.find("#zoom-out").onclick = () => eye.zoom(1 / ZOOM_STEP);
    this.find("#ahead").onclick = () => {
      eye.gaze = gaze(0, 0);
    };
    this.toggle("#sound", (on) => {
      viewer.sound = on;
    });
    this.toggle("#details", (on) => {
      viewer.grid = on;
      this.find(".details").hidden = !on;
      if (on && this.find("#people").ariaPressed === "true") this.find("#people").click();
    });
    this.toggle("#motion", async (on) => {
      this.motion?.abort();
      this.motion = new AbortController();
      if (on && !(await bindMotion(eye, this.motion.signal))) this.find("#motion").click();
    });
    this.find("#motion").hidden = !hasMotion();
    this.find("#fullscreen").hidden = !document.fullscreenEnabled;
    this.find("#fullscreen").onclick = () =>
      this.matches(":fullscreen") ? document.exitFullscreen() : this.requestFullscreen();
  }

  /** A phone that locks its screen may stop the microphone. A page that is hidden loses its lock. */
  private keepAwake(): void {
    const request = async () => {
      if (!this.isConnected || document.hidden) return;
      this.wakeLock = await navigator.wakeLock?.request().catch(() => undefined);
    };
    document.addEventListener("visibilitychange", request);
    void request();
  }

  private bindSnapshot(viewer: Viewer, toast: Toast): void {
    const button = this.find<HTMLButtonElement>("#snapshot");
    const onProgress = (share: number) =>
      toast(`Fetching the sharpest picture: ${Math.round(100 * share)}%`);
    button.onclick = async () => {
      const time = new Date(viewer.filmedMs).toLocaleString("sv").replaceAll(":", ".");
      button.disabled = true;
      onProgress(0);
      try {
        const href = URL.createObjectURL(await viewer.snapshot(onProgress));
        const download = `${this.getAttribute("call")} ${time}.jpg`;
        Object.assign(document.createElement("a"), { href, download }).click();
        setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_MS);
        toast("Picture saved");
      } catch (error) {
        toast(`No picture was saved: ${(error as Error).message}.`);
      }
      button.disabled = false;
    };
  }

  private bindHeadset(viewer: Viewer, toast: Toast): void {
    const button = this.find("#headset");
    void hasHeadset().then((has) => button.toggleAttribute("hidden", !has));
    button.onclick = () => {
      if (viewer.inHeadset) return viewer.leaveHeadset();
      // No button can be reached from inside the headset.
      if (viewer.hasSound && !viewer.sound) this.find("#sound").click();
      viewer.enterHeadset().catch(() => toast("The headset did not start."));
    };
  }

  /** Shortcuts, and hiding what is not needed while the user only watches. */
  private bindPresence({ canvas }: Viewer): void {
    const player = this.find(".player");
    bindFading(player, "nav, .room-bar, .replay");
    player.onkeydown = ({ key, ctrlKey, metaKey, target }) => {
      const button = target instanceof HTMLInputElement ? undefined : SHORTCUTS[key.toLowerCase()];
      if (button && !ctrlKey && !metaKey) this.find(`#${button}`).click();
    };
    // A click must not take the arrow keys away from the picture.
    this.find("nav").onpointerup = () => this.focus();
    canvas.onpointerdown = () => this.find(".hint").classList.add("learned");
    canvas.ondblclick = () => this.find("#fullscreen").click();
  }

  private showTitle(): void {
    this.find(".name").textContent = this.getAttribute("call-title") || this.getAttribute("call");
  }

  private showStatus({ status, reason, cause, hasSound }: Viewer): void {
    this.find("#sound").hidden = !hasSound;
    const player = this.find(".player");
    if (status !== "live") {
      const notice = noticeOf(reason ?? status, !player.classList.contains("no-video"));
      const { title, text, busy } = {
        ...notice,
        ...this.replayNotices?.[reason ?? status],
        ...this.ownNotices[reason ?? status],
      };
      setText(player, ".notice h2", title);
      setText(player, ".notice p", cause ?? text);
      this.find(".notice").classList.toggle("busy", busy);
    }
    if (player.dataset.status === status) return;
    player.dataset.status = status;
    this.dispatchEvent(new CustomEvent("status", { detail: status }));
  }

  private showHeading({ eye }: Viewer): void {
    this.find("#ahead svg").style.rotate = `${Math.round(eye.gaze.yawDeg)}deg`;
  }

  private toggle(selector: string, change: (on: boolean) => void): void {
    const button = this.find(selector);
    button.onclick = () => {
      const on = button.getAttribute("aria-pressed") !== "true";
      button.setAttribute("aria-pressed", String(on));
      change(on);
    };
  }

  private find<Kind extends HTMLElement = HTMLElement>(selector: string): Kind {
    return find<Kind>(this.root, selector);
  }
}
