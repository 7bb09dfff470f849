/** Shows a call on a canvas. It has no buttons and no words: those are the element's. */

import { areFinite, cleanLimits, complain } from "./clean";
import { release } from "./decode/image";
import { imagesOf, type LivePicture, withTile } from "./decode/pipeline";
import { courseFollower } from "./decode/wanted";
import { RenderQueue, sharedNowMs } from "./draw/queue";
import { Surface } from "./draw/surface";
import { bindControls } from "./input/controls";
import { Eye } from "./input/eye";
import type { Level, Limits, Take } from "./media";
import {
  type Credentials,
  type DecodeEvent,
  type Invitation,
  type Link,
  type NetEvent,
  NO_LINK,
} from "./messages";
import { Room } from "./room/room";
import type { RoomInput } from "./room/types";
import { Snapshot } from "./snapshot";
import { packetsOf, Speaker } from "./sound";
import { type NetStatus, type Obstacle, type Reason, type Status, statusOf } from "./status";
import { Threads, type Variant } from "./threads";
import { TurnMeter } from "./turns";
import { Headset } from "./xr/headset";

/** On a slower link one packet would take so long that it outlasted the throttle. */
const MIN_THROTTLE_MBPS = 0.01;

/** A picture that has stood for a frame and this long is frozen, and so not sharp. */
const FROZEN_MS = 150;
/** A longer gap between two redraws means that the page was hidden or asleep. */
const MAX_TICK_MS = 500;

/** The longest that a decoded picture waits, so that pictures are drawn evenly. */
const MAX_HOLD_MS = 10;

/** A relay that has only just taken over has no tiles, so a snapshot without any is asked for again. */
const SNAPSHOT_RETRY = { tries: 4, afterMs: 500 };

/** What a viewer tells its listeners. */
export interface ViewerEvents {
  /** Its `status`, `link`, `take`, `hasSound` or `inHeadset` has changed. */
  change: undefined;
  /** The canvas was drawn just now, and its pixels can be read until the listener returns. */
  draw: { readonly frame: number };
  /** A turn of the head has become sharp, or never did: then the time is infinite. */
  turn: { readonly sharpMs: number };
  /** A replay has moved on, or has stopped. */
  time: undefined;
}

/** One call on one canvas, which the user steers by mouse, touch and keys. */
export class Viewer {
  /** Where it looks. Set `eye.gaze`, or call `eye.turn` and `eye.zoom`, to steer it. */
  readonly eye = new Eye();
  /** The people in the call: their list, voices and pointers. */
  readonly room: Room;
  /** More about a status of `denied`, `full` or `ended`, if relays have said. */
  reason: Reason | undefined;
  link: Link = NO_LINK;
  /** What the camera sends. */
  take: Take | undefined;
  /** Whether the camera sends sound of its own. */
  hasSound = false;
  /** Whether to draw the tiles' outlines, coloured by level. */
  grid = false;
  /** Limits to report in place of those that it has learned, such as a lower detail to save data. */
  fixedLimits: Partial<Limits> = {};

  private readonly events = new EventTarget();
  protected readonly life = new AbortController();
  /** @internal */
  readonly threads: Threads;
  protected readonly surface: Surface | undefined;
  private netStatus: NetStatus = "connecting";
  private readonly hasVideo: boolean;
  private obstacle: Obstacle | undefined;
  /** @internal The latest frame drawn since the network became live, and how long ago, while it was. */
  drawn: { frame: number | undefined; agoMs: number } = { frame: undefined, agoMs: 0 };
  /** What listeners were last told. */
  private toldStatus: Status | undefined;
  private readonly decoded: RenderQueue<LivePicture>;
  private learned = { decoders: 0, levels: 0, original: 0 };
  private meter: TurnMeter | undefined;
  private speaker: Speaker | undefined;
  private headset: Headset | undefined;
  private pendingSnapshot: Snapshot | undefined;
  private tickedMs = performance.now();
  protected shownMs = 0;
  /** The viewport that the decoders' thread was last sent. Waking it for nothing costs a slow device. */
  private decodersLook = "";
  private readonly courseOf = courseFollower();

  constructor(
    readonly canvas: HTMLCanvasElement,
    invitation: Invitation,
    variant?: Variant,
  ) {
    this.threads = new Threads(this.life.signal, (event) => this.onEvent(event), variant);
    const send = (input: RoomInput) => this.threads.net?.postMessage({ type: "room", input });
    this.room = new Room(invitation, this.eye, send, this.life.signal);
    this.room.on("lookHere", ({ spot }) => this.headset?.lookAt(spot));
    this.decoded = new RenderQueue(invitation.delay === "shortest" ? 0 : MAX_HOLD_MS);
    this.hasVideo = Boolean(invitation.video ?? true);
    this.surface = Surface.open(canvas, this.life.signal);
    if (!isSecureContext) this.obstacle = "insecure";
    else if (!this.surface || !("VideoDecoder" in window && "WebAssembly" in window))
      this.obstacle = "unsupported";
    else this.start(invitation, this.surface);
  }

  get status(): Status {
    const { netStatus: net, obstacle, drawn } = this;
    if (this.cause) return "blocked";
    if (!this.hasVideo) return obstacle ?? net;
    const lateMs = drawn.agoMs - 1000 / (this.take?.fps ?? 30);
    // A hidden page draws nothing, and still plays the sound.
    return statusOf({
      net,
      obstacle,
      hasDrawn: drawn.frame !== undefined || this.isHidden,
      lateMs,
    });
  }

  /** While the status is `blocked`: what the site must change, as a sentence. */
  get cause(): string | undefined {
    return this.threads.cause;
  }

  /** The level of each tile of the picture on the canvas. Elsewhere it shows the base. */
  get levels(): ReadonlyMap<number, Level> {
    return this.surface?.levels ?? new Map();
  }

  /** Whether the picture on the canvas is the camera's own, unchanged. Every tile then has the top level. */
  get showsOriginal(): boolean {
    return this.surface?.isOriginal ?? false;
  }

  /** What it tells its relay that this device and this canvas can use. */
  get limits(): Limits {
    const pixelsPerDeg =
      this.headset?.pixelsPerDeg ?? this.surface?.pixelsPerDeg(this.eye.fov) ?? 0;
    const limits = { ...this.learned, pixelsPerDeg, ...cleanLimits(this.fixedLimits) };
    return this.isHidden ? { ...limits, decoders: 1 } : limits;
  }

  /** A fresh token. It is used at once if the status is `denied`, and else when it would be. */
  set token(token: string) {
    this.threads.setToken(token);
  }

  /** Off at first. Browsers let only a click or a tap turn it on. */
  get sound(): boolean {
    return this.speaker !== undefined;
  }

  set sound(on: boolean) {
    this.speaker?.close();
    this.speaker = on ? new Speaker() : undefined;
  }

  /** Whether the picture is being shown in a headset. */
  get inHeadset(): boolean {
    return this.headset !== undefined;
  }

  /** Moves the picture into a headset. Call it from a click. It rejects if there is none. */
  async enterHeadset(): Promise<void> {
    const { surface } = this;
    if (!surface || this.headset) return;
    this.headset = await Headset.open(surface, this.eye, this.room);
    const onEnd = () => {
      this.headset = undefined;
      this.tellChange();
    };
    this.headset.run(() => this.tick(surface), onEnd);
    if (this.life.signal.aborted) this.leaveHeadset();
    this.tellChange();
  }

  leaveHeadset(): void {
    this.headset?.end();
  }

  /**
   * A JPEG of the present view and frame, at the best level that the camera sends. On a slow link
   * it takes a while: `onProgress` is told the share that has arrived. One is taken at a time.
   */
  async snapshot(onProgress: (share: number) => void = () => {}): Promise<Blob> {
    const [{ take }, { frame }, { gaze, fov }] = [this, this.drawn, this.eye];
    if (!take || frame === undefined) throw new Error("there is no picture");
    if (this.pendingSnapshot) throw new Error("a snapshot is being taken");
    try {
      for (let tries = SNAPSHOT_RETRY.tries; ; tries--) {
        const snapshot = new Snapshot(take, this.drawn.frame ?? frame, { gaze, fov }, onProgress);
        this.pendingSnapshot = snapshot;
        this.threads.net?.postMessage({ type: "snapshot", request: snapshot.request });
        const image = await snapshot.image;
        if (snapshot.hasTiles || tries === 1) return image;
        await new Promise((resolve) => setTimeout(resolve, SNAPSHOT_RETRY.afterMs));
        if (take !== this.take || this.life.signal.aborted) return image;
      }
    } finally {
      this.pendingSnapshot = undefined;
    }
  }

  /** @internal When the frame that is shown was filmed, in milliseconds since 1970. */
  get filmedMs(): number {
    return Date.now();
  }

  /** Plays a link of so many Mbit/s and a longer round trip. With no rate, ends that. */
  throttle(mbps?: number, delayMs = 0): void {
    const isFree = mbps === undefined || mbps === Number.POSITIVE_INFINITY;
    if (!areFinite("throttle", isFree ? 0 : mbps, delayMs)) return;
    if (!isFree && mbps < MIN_THROTTLE_MBPS) {
      complain(`throttle is ignored, since it needs at least ${MIN_THROTTLE_MBPS} Mbit/s`);
      return;
    }
    const rate = isFree ? Number.POSITIVE_INFINITY : mbps * 1e6;
    this.threads.net?.postMessage({ type: "throttle", rate, delayMs });
  }

  /** Listens until the viewer is closed. */
  on<Type extends keyof ViewerEvents>(type: Type, listener: (detail: ViewerEvents[Type]) => void) {
    const { signal } = this.life;
    this.events.addEventListener(type, (e) => listener((e as CustomEvent).detail), { signal });
  }

  /** Leaves the call, and frees all that it held. */
  close(): void {
    if (!this.life.signal.aborted) this.threads.net?.postMessage({ type: "leave" });
    this.handOver();
  }

  /** @internal Goes on as the participant that another viewer was. Call it right after the constructor. */
  takeOver(seat: Credentials | undefined): void {
    this.threads.seat = seat;
  }

  /** @internal Frees all that it held without leaving the call, and returns its seat for the next viewer. */
  handOver(): Credentials | undefined {
    this.life.abort();
    this.discard();
    this.sound = false;
    this.leaveHeadset();
    this.pendingSnapshot?.fail("the viewer is closed");
    return this.threads.seat;
  }

  /** A page that is shown in a headset may count as hidden. */
  private get isHidden(): boolean {
    return document.hidden && !this.headset;
  }

  private start(invitation: Invitation, surface: Surface): void {
    const { signal } = this.life;
    this.threads.start(invitation);
    bindControls(this.canvas, this.eye, signal);
    document.addEventListener("visibilitychange", () => this.retry(), { signal });
    this.canvas.addEventListener("webglcontextrestored", () => this.retry(), { signal });
    this.look();
    const tick = () => {
      if (signal.aborted) return;
      requestAnimationFrame(tick);
      if (!this.headset) this.tick(surface);
    };
    requestAnimationFrame(tick);
  }

  protected onEvent(event: NetEvent | DecodeEvent): void {
    switch (event.type) {
      case "decoded":
        this.decoded.push(event.decoded, sharedNowMs());
        this.learned = event.limits;
        break;
      case "late": {
        const { late } = event;
        if (!this.decoded.amend(late.frame, (picture) => withTile(picture, late)))
          release(late.image);
        break;
      }
      case "room":
        this.room.hear(event.output);
        break;
      case "sound":
        this.speaker?.push(event.unit);
        // A recorded take has a sound track in any case, for the participants' voices.
        this.hasSound ||= packetsOf(event.unit.bytes).length > 0;
        break;
      case "snapshotSize":
      case "snapshotUnit":
        this.pendingSnapshot?.add(event);
        break;
      case "due":
        if (this.take) this.speaker?.onDue(this.take, event.frame);
        break;
      case "status":
        this.netStatus = event.status;
        this.reason = event.reason;
        this.drawn = { frame: undefined, agoMs: 0 };
        this.room.onStatus(event.status, event.reason);
        this.tellChange();
        break;
      case "missed":
        this.room.onMissed();
        break;
      case "sandboxed":
      case "cause":
        this.tellChange();
        break;
      case "link":
        this.link = event.link;
        this.tellChange();
        break;
      case "take":
        if (this.hasVideo) this.begin(event.take);
    }
  }

  private begin(take: Take): void {
    this.discard();
    this.pendingSnapshot?.fail("the camera has restarted");
    this.hasSound = false;
    this.take = take;
    this.surface?.begin(take.layout);
    this.meter = new TurnMeter(take);
    this.obstacle = undefined;
    this.tellChange();
    if (!take.codec) {
      this.suspend("undecodable");
      return;
    }
    const support = VideoDecoder.isConfigSupported({ codec: take.codec }).catch(() => undefined);
    void support.then((answer) => {
      if (!answer?.supported && take === this.take) this.suspend("codec");
    });
  }

  /** Stops downloading the take, and says why. */
  private suspend(obstacle: Obstacle): void {
    this.obstacle = obstacle;
    if (this.take) this.threads.net?.postMessage({ type: "suspend", take: this.take.id });
    this.tellChange();
  }

  /** Decoders or a context that were lost may be back, with the page or after it. */
  private retry(): void {
    this.look();
    if (this.obstacle !== "broken" || document.hidden) return;
    this.obstacle = undefined;
    this.threads.net?.postMessage({ type: "resume" });
  }

  private tick(surface: Surface): void {
    const [{ eye, canvas }, atMs] = [this, performance.now()];
    const spanMs = atMs - this.tickedMs;
    this.tickedMs = atMs;
    if (!this.headset) eye.glide(spanMs / 1000);
    eye.aspect = (canvas.clientWidth || 1) / (canvas.clientHeight || 1);
    this.look();
    const due = this.decoded.take(sharedNowMs());
    const newest = due.at(-1);
    if (newest) {
      surface.show(newest);
      this.shownMs = atMs;
      this.discard(due);
    }
    const frame = this.headset ? this.headset.draw(this.grid) : surface.draw(eye, this.grid);
    if (frame !== undefined) this.emit("draw", { frame });
    // Firefox goes on redrawing a hidden page now and then, for which no pictures are decoded.
    const isAwaited = this.netStatus === "live" && !this.isHidden;
    if (frame !== undefined && frame !== this.drawn.frame) this.drawn = { frame, agoMs: 0 };
    else if (isAwaited) this.drawn.agoMs += Math.min(spanMs, MAX_TICK_MS);
    const { status } = this;
    if (status === "broken" && !this.obstacle) this.suspend(status);
    else if (status !== this.toldStatus) this.tellChange();
    this.timeTurns(atMs, surface);
  }

  private tellChange(): void {
    this.toldStatus = this.status;
    if (this.cause) complain(this.cause);
    this.emit("change", undefined);
  }

  private timeTurns(atMs: number, surface: Surface): void {
    if (!this.take || this.status !== "live") return;
    const frozen = atMs - this.shownMs > 1000 / this.take.fps + FROZEN_MS;
    const [{ gaze, fov }, levels] = [this.eye, frozen ? new Map() : surface.levels];
    const moment = { atMs, gaze, fov, levels };
    for (const sharpMs of this.meter?.note(moment) ?? []) {
      this.threads.net?.postMessage({ type: "turned", sharpMs });
      this.emit("turn", { sharpMs });
    }
  }

  /** Gives pictures back to the decoders: unless told which, all that wait. */
  private discard(pictures = this.decoded.take(Number.POSITIVE_INFINITY)): void {
    for (const decoded of pictures) {
      const images = imagesOf(decoded);
      images.forEach(release);
      const buffers = images.flatMap((image) => ("planes" in image ? [image.buffer] : []));
      this.threads.decoder?.postMessage({ type: "taken", take: this.take?.id, buffers }, buffers);
    }
  }

  private look(): void {
    const [{ gaze, fov }, { limits }, sentMs] = [this.eye, this, performance.now()];
    const { stop } = this.headset ?? this.eye;
    const sampledMs = this.eye.sampledMs(sentMs);
    this.threads.net?.postMessage({ type: "look", gaze, fov, limits, stop, sampledMs, sentMs });
    const course = this.courseOf(gaze, sampledMs);
    const look = { type: "look", gaze, fov, ...course, isHidden: this.isHidden } as const;
    if (JSON.stringify(look) !== this.decodersLook) this.threads.decoder?.postMessage(look);
    this.decodersLook = JSON.stringify(look);
  }

  protected emit<Type extends keyof ViewerEvents>(type: Type, detail: ViewerEvents[Type]): void {
    this.events.dispatchEvent(new CustomEvent(type, { detail }));
  }
}
