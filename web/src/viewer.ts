/** Shows a call on a canvas. It has no buttons and no words: those are the element's. */

import { release } from "./decode/image";
import { type Decoded, imagesOf } from "./decode/pool";
import DecodeWorker from "./decode/worker?worker&inline";
import { Surface } from "./draw/surface";
import { bindControls } from "./input/controls";
import { Eye } from "./input/eye";
import type { DecodeNews, DecodeOrder, Invitation, Link, NetNews, NetOrder } from "./mail";
import type { Take } from "./media";
import NetWorker from "./net/worker?worker&inline";
import { Speaker } from "./sound";
import type { Status } from "./status";
import { TurnMeter } from "./turns";

/** The Rust viewer, which lies beside this script. */
const WASM_URL = new URL("../generated/panorelay.wasm?no-inline", import.meta.url);
/** If it cannot be loaded, that is tried again after this long. */
const RELOAD_MS = 2000;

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

/** A worker, and what it may be told. */
interface Thread<Order> {
  postMessage(order: Order, transfer?: Transferable[]): void;
}

/** One call on one canvas, which the user steers by mouse, touch and keys. */
export class Viewer {
  /** Where it looks. Set `eye.gaze`, or call `eye.turn` and `eye.zoom`, to steer it. */
  readonly eye = new Eye();
  link: Link = { relay: null, standby: null, transport: undefined, rate: 0 };
  /** What the camera sends. */
  take: Take | undefined;
  /** Whether to draw the tiles' outlines, coloured by level. */
  grid = false;

  private readonly events = new EventTarget();
  private readonly life = new AbortController();
  private readonly surface: Surface | undefined;
  private standing: Status = "connecting";
  /** Why the take cannot be shown here, however well it arrives. */
  private obstacle: Status | undefined;
  private net: Thread<NetOrder> | undefined;
  private decoder: Thread<DecodeOrder> | undefined;
  /** The pictures that have been decoded since the last redraw. */
  private readonly decoded: Decoded[] = [];
  private affordable = 0;
  private meter: TurnMeter | undefined;
  private speaker: Speaker | undefined;
  private limit: number | undefined;
  private tickedMs = performance.now();
  private shownMs = 0;

  constructor(
    readonly canvas: HTMLCanvasElement,
    invitation: Invitation,
  ) {
    this.surface = Surface.open(canvas, this.life.signal);
    if (!isSecureContext) this.standing = "insecure";
    else if (!this.surface || !("VideoDecoder" in window)) this.standing = "unsupported";
    else this.start(invitation, this.surface);
  }

  get status(): Status {
    return (this.standing === "live" && this.obstacle) || this.standing;
  }

  /** How many tiles are being decoded, and how many this device can afford. */
  get decoders(): { readonly used: number; readonly affordable: number } {
    return { used: this.surface?.levels.size ?? 0, affordable: this.affordable };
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
    const rate = this.limit ?? Number.POSITIVE_INFINITY;
    this.net?.postMessage({ type: "throttle", rate, delayMs });
  }

  /** Listens until the viewer is closed. */
  on<Type extends keyof ViewerEvents>(type: Type, listener: (detail: ViewerEvents[Type]) => void) {
    const { signal } = this.life;
    this.events.addEventListener(type, (e) => listener((e as CustomEvent).detail), { signal });
  }

  /** Leaves the call, and frees all that it held. */
  close(): void {
    this.life.abort();
    this.discard();
    this.sound = false;
  }

  private start(invitation: Invitation, surface: Surface): void {
    const { signal } = this.life;
    const spawn = (worker: Worker) => {
      worker.onmessage = ({ data }) => this.hear(data);
      signal.addEventListener("abort", () => worker.terminate());
      return worker;
    };
    const [{ port1, port2 }, relay] = [
      new MessageChannel(),
      new URL(invitation.relay, location.href),
    ];
    this.net = spawn(new NetWorker());
    this.decoder = spawn(new DecodeWorker());
    void this.join({ ...invitation, relay: relay.href }, port1);
    this.decoder.postMessage({ type: "listen", port: port2 }, [port2]);
    bindControls(this.canvas, this.eye, signal);
    document.addEventListener("visibilitychange", () => this.look(), { signal });
    const tick = () => {
      if (signal.aborted) return;
      requestAnimationFrame(tick);
      this.tick(surface);
    };
    requestAnimationFrame(tick);
  }

  private async join(invitation: Invitation, port: MessagePort): Promise<void> {
    while (!this.life.signal.aborted) {
      try {
        const module = await WebAssembly.compile(await (await fetch(WASM_URL)).arrayBuffer());
        this.net?.postMessage({ type: "join", module, invitation, port }, [port]);
        return;
      } catch (error) {
        console.warn("panorelay: cannot load", WASM_URL.href, error);
        this.hear({ type: "status", status: "lost" });
        await new Promise((resolve) => setTimeout(resolve, RELOAD_MS));
      }
    }
  }

  private hear(news: NetNews | DecodeNews): void {
    if (news.type === "decoded") {
      this.decoded.push(news.decoded);
      this.affordable = news.affordable;
    } else if (news.type === "sound") {
      if (this.take) this.speaker?.follow(this.take, news.frame, news.units);
    } else {
      if (news.type === "take") this.begin(news.take);
      else if (news.type === "link") this.link = news.link;
      else this.standing = news.status;
      this.emit("change", undefined);
    }
  }

  private begin(take: Take): void {
    this.discard();
    this.take = take;
    this.surface?.begin(take.layout);
    this.meter = new TurnMeter(take);
    this.obstacle = take.codec ? undefined : "undecodable";
    if (!take.codec) return;
    void VideoDecoder.isConfigSupported({ codec: take.codec }).then(({ supported }) => {
      if (!supported) this.obstacle = "unsupported";
    });
  }

  private tick(surface: Surface): void {
    const [{ eye, canvas }, atMs] = [this, performance.now()];
    eye.glide((atMs - this.tickedMs) / 1000);
    eye.aspect = (canvas.clientWidth || 1) / (canvas.clientHeight || 1);
    this.tickedMs = atMs;
    this.look();
    const newest = this.decoded.at(-1);
    if (newest) {
      surface.show(newest);
      this.shownMs = atMs;
      this.discard();
    }
    const frame = surface.draw(eye, this.grid);
    if (frame !== undefined) this.emit("draw", { frame });
    this.timeTurns(atMs, surface);
  }

  private timeTurns(atMs: number, surface: Surface): void {
    if (!this.take || this.status !== "live") return;
    const frozen = atMs - this.shownMs > 1000 / this.take.fps + FROZEN_MS;
    const [{ gaze, fov }, levels] = [this.eye, frozen ? new Map() : surface.levels];
    const moment = { atMs, gaze, fov, levels, linkRate: this.limit ?? this.link.rate };
    for (const sharpMs of this.meter?.note(moment) ?? []) {
      this.net?.postMessage({ type: "turned", sharpMs });
      this.emit("turn", { sharpMs });
    }
  }

  private discard(): void {
    for (const decoded of this.decoded.splice(0)) {
      imagesOf(decoded).forEach(release);
      this.decoder?.postMessage({ type: "taken", take: this.take?.id });
    }
  }

  private look(): void {
    // A hidden page decodes nothing, and asks for as little as a report can.
    const decoders = document.hidden ? 1 : this.affordable && this.affordable + 1;
    const limits = { decoders, pixelRate: 0, pixelsPerDeg: 0 };
    const [{ gaze, fov }, sentMs] = [this.eye, performance.now()];
    const sampledMs = this.eye.sampledMs(sentMs);
    const look = { type: "look", gaze, fov, limits, sampledMs, sentMs } as const;
    this.net?.postMessage(look);
    this.decoder?.postMessage(look);
  }

  private emit<Type extends keyof ViewerEvents>(type: Type, detail: ViewerEvents[Type]): void {
    this.events.dispatchEvent(new CustomEvent(type, { detail }));
  }
}
