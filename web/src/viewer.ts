/** Shows a call on a canvas. It has no buttons and no words: those are the element's. */

import type { Take } from "./core/unit";
import { bindControls } from "./input/controls";
import { Eye } from "./input/eye";
import type { Invitation, Link, News, Order } from "./net/mail";
import NetworkWorker from "./net/worker?worker&inline";
import { Budget } from "./picture/budget";
import { openContext } from "./picture/renderer";
import { Stage } from "./picture/stage";
import { Speaker } from "./sound";
import type { Status } from "./status";
import { TurnMeter } from "./turns";

/** Finer pixels than this cost a phone its battery and show nothing more. */
const MAX_PIXEL_RATIO = 2;
/** A picture that has stood for a frame and this long is frozen, and so not sharp. */
const FROZEN_MS = 150;

/** What a viewer tells its listeners. */
export interface ViewerEvents {
  /** Its `status`, `link` or `take` has changed. */
  change: undefined;
  /** The canvas was drawn just now, and its pixels can be read until the listener returns. */
  draw: { readonly frame: number };
  /** A turn of the head has become sharp, or never did: then the time is infinite. */
  turn: { readonly sharpMs: number };
}

/** One call on one canvas, which the user steers by mouse, touch and keys. */
export class Viewer {
  /** Where it looks. Set `eye.gaze`, or call `eye.turn` and `eye.zoom`, to steer it. */
  readonly eye = new Eye();
  link: Link = { relay: undefined, standby: undefined, transport: undefined, rate: 0 };
  /** What the camera sends. */
  take: Take | undefined;
  /** Whether to draw the tiles' outlines, coloured by level. */
  grid = false;

  private readonly events = new EventTarget();
  private readonly life = new AbortController();
  private readonly budget = new Budget(navigator.hardwareConcurrency ?? 4);
  private readonly gl: WebGL2RenderingContext | null;
  private standing: Status = "connecting";
  /** Why the take cannot be shown here, however well it arrives. */
  private obstacle: Status | undefined;
  private worker: Worker | undefined;
  private stage: Stage | undefined;
  private meter: TurnMeter | undefined;
  private speaker: Speaker | undefined;
  private limit: number | undefined;
  private tickedMs = performance.now();
  private shownMs = 0;
  /** All that the canvas was last drawn from, so that it is not drawn again for nothing. */
  private drawn = "";

  constructor(
    readonly canvas: HTMLCanvasElement,
    invitation: Invitation,
  ) {
    this.gl = openContext(canvas);
    if (!isSecureContext) this.standing = "insecure";
    else if (!this.gl || !("VideoDecoder" in window)) this.standing = "unsupported";
    else this.start(invitation);
  }

  get status(): Status {
    return (this.standing === "live" && this.obstacle) || this.standing;
  }

  /** How many tiles are being decoded, and how many this device can afford. */
  get decoders(): { readonly used: number; readonly affordable: number } {
    return { used: this.stage?.levels.size ?? 0, affordable: this.budget.decoders };
  }

  /** Off at first. Browsers let only a click or a tap turn it on. */
  get sound(): boolean {
    return this.speaker !== undefined;
  }

  set sound(on: boolean) {
    this.speaker?.close();
    this.speaker = on ? new Speaker() : undefined;
  }

  /** Plays a link of so many Mbit/s and a longer round trip. With no rate, ends that. */
  throttle(mbps?: number, delayMs = 0): void {
    this.limit = mbps === undefined ? undefined : mbps * 1e6;
    this.order({ type: "throttle", rate: this.limit ?? Number.POSITIVE_INFINITY, delayMs });
  }

  /** Listens until the viewer is closed. */
  on<Type extends keyof ViewerEvents>(type: Type, listener: (detail: ViewerEvents[Type]) => void) {
    const { signal } = this.life;
    this.events.addEventListener(type, (e) => listener((e as CustomEvent).detail), { signal });
  }

  /** Leaves the call, and frees all that it held. */
  close(): void {
    this.life.abort();
    this.worker?.terminate();
    this.stage?.close();
    this.sound = false;
  }

  private start(invitation: Invitation): void {
    const [{ canvas }, { signal }] = [this, this.life];
    this.worker = new NetworkWorker();
    this.worker.onmessage = ({ data }: MessageEvent<News>) => this.hear(data);
    const relay = new URL(invitation.relay, location.href).href;
    this.order({ type: "join", invitation: { ...invitation, relay } });
    bindControls(canvas, this.eye, signal);
    // Only a page that asks for it gets a lost context back.
    canvas.addEventListener("webglcontextlost", (event) => event.preventDefault(), { signal });
    canvas.addEventListener("webglcontextrestored", () => this.stage?.restore(), { signal });
    document.addEventListener("visibilitychange", () => this.look(), { signal });
    requestAnimationFrame(() => this.tick());
  }

  private hear(news: News): void {
    if (news.type === "units") {
      for (const unit of news.units) this.stage?.shelf.add(unit);
    } else if (news.type === "picture") {
      this.stage?.shelf.advance(news.picture.frame);
      if (document.hidden) this.onShown(news.picture.frame);
      else this.stage?.offer(news.picture);
    } else {
      if (news.type === "take") this.begin(news.take);
      else if (news.type === "link") this.link = news.link;
      else this.standing = news.status;
      this.emit("change", undefined);
    }
  }

  private begin(take: Take): void {
    const [{ gl, budget, eye }, { pictures }] = [this, take];
    this.take = take;
    this.stage?.close();
    this.stage = undefined;
    this.obstacle = pictures ? undefined : "undecodable";
    if (!pictures || !gl) return;
    this.stage = new Stage(take, pictures, gl, budget, eye, (frame) => this.onShown(frame));
    this.meter = new TurnMeter(take, this.stage.atlas);
    void VideoDecoder.isConfigSupported({ codec: pictures.codec }).then(({ supported }) => {
      if (!supported) this.obstacle = "unsupported";
    });
  }

  private onShown(frame: number): void {
    this.shownMs = performance.now();
    if (this.stage) this.speaker?.follow(this.stage.shelf, frame, this.stage.take.fps);
  }

  private tick(): void {
    if (this.life.signal.aborted) return;
    requestAnimationFrame(() => this.tick());
    const atMs = performance.now();
    this.eye.glide((atMs - this.tickedMs) / 1000);
    this.tickedMs = atMs;
    this.eye.aspect = (this.canvas.clientWidth || 1) / (this.canvas.clientHeight || 1);
    this.look();
    if (this.stage?.frame === undefined || this.gl?.isContextLost()) return;
    this.draw(this.stage, this.stage.frame);
    const frozen = atMs - this.shownMs > 1000 / this.stage.take.fps + FROZEN_MS;
    const [{ gaze, fov }, levels] = [this.eye, frozen ? new Map() : this.stage.levels];
    const moment = { atMs, gaze, fov, levels, linkRate: this.limit ?? this.link.rate };
    for (const sharpMs of this.meter?.note(moment) ?? []) {
      this.order({ type: "turned", sharpMs });
      this.emit("turn", { sharpMs });
    }
  }

  private draw(stage: Stage, frame: number): void {
    const { canvas, eye, grid } = this;
    const pixels = (css: number) => Math.round(css * Math.min(devicePixelRatio, MAX_PIXEL_RATIO));
    const [width, height] = [pixels(canvas.clientWidth), pixels(canvas.clientHeight)];
    const drawn = JSON.stringify([stage.take.id, frame, eye.gaze, eye.fov, width, height, grid]);
    if (drawn === this.drawn) return;
    this.drawn = drawn;
    if (canvas.width !== width) canvas.width = width;
    if (canvas.height !== height) canvas.height = height;
    stage.draw(grid);
    this.emit("draw", { frame });
  }

  private look(): void {
    // A hidden page decodes nothing, and asks for as little as a report can.
    const decoders = document.hidden ? 1 : this.budget.decoders;
    this.order({ type: "look", gaze: this.eye.gaze, fov: this.eye.fov, decoders });
  }

  private order(order: Order): void {
    this.worker?.postMessage(order);
  }

  private emit<Type extends keyof ViewerEvents>(type: Type, detail: ViewerEvents[Type]): void {
    this.events.dispatchEvent(new CustomEvent(type, { detail }));
  }
}
