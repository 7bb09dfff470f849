/** Decodes the camera's own stream, and finds out whether this device keeps up with it. */

import type { Take, Unit } from "../media";
import { Decoder } from "./decoder";
import type { Image } from "./image";
import type { Device } from "./limits";

/** High profile at level 5.2. Each keyframe states what the stream really is. */
const CODEC = "avc1.640034";
/** A wider picture is left to hardware, which then has textures for it too. */
const WIDEST_IN_SOFTWARE = 4096;
/** A unit of no more than this has no picture, and stands for the last one again. */
const REPEAT_BYTES = 6;
/** Each frame that is not shown adds 1 to a debt, and each that is takes this much off. */
const CREDIT = 0.2;
/** With this much debt the device gives the stream up: a run of so many, or over a sixth for long. */
const MAX_DEBT = 12;
/** It may then try again after this long, and after three times as long each further time. */
const FIRST_WAIT_MS = 60_000;
/** A unit is kept for so many frames after its own, which is a second or two. */
const MAX_LATE_FRAMES = 60;

/** Whether a unit stands for the last picture again. */
export const isRepeat = (unit: Unit) => unit.bytes.length <= REPEAT_BYTES;

/** One take's units of the camera's stream, and their decoder. */
export class OriginalDecoder {
  private isSupported = false;
  private decoder: Decoder | undefined;
  /** By frame, the units that have not been fed. */
  private readonly waiting = new Map<number, Unit>();
  /** The last frame that has been fed or passed over. */
  private reached: number | undefined;
  private debt = 0;
  private readonly config: VideoDecoderConfig;

  constructor(
    { width }: Take,
    private readonly device: Device,
  ) {
    const hardwareAcceleration = width > WIDEST_IN_SOFTWARE ? "prefer-hardware" : "no-preference";
    this.config = { codec: CODEC, optimizeForLatency: true, hardwareAcceleration };
    VideoDecoder.isConfigSupported({
      ...this.config,
      codedWidth: width,
      codedHeight: width >> 1,
    }).then(
      ({ supported }) => {
        this.isSupported = Boolean(supported);
      },
      () => {},
    );
  }

  /** Whether the relay may send the stream. One that is slow with tiles would be slower with this. */
  get isWanted(): boolean {
    const { speed, original } = this.device;
    return this.isSupported && speed.step === 0 && performance.now() >= (original?.retryAtMs ?? 0);
  }

  add(unit: Unit): void {
    this.waiting.set(unit.frame, unit);
  }

  /** A frame's unit, if it can be decoded. */
  unitOf(frame: number): Unit | undefined {
    return this.chain(frame)?.at(-1);
  }

  /** The image of a frame that has a {@link unitOf unit}. Nothing if that is a repeat, or has failed. */
  decode(frame: number): Promise<Image | undefined> {
    const chain = this.chain(frame) ?? [];
    // The frames before this one have been skipped.
    this.debt += chain.length - 1;
    this.forgetBefore(frame + 1);
    this.reached = frame;
    const pictures = chain.filter((unit) => !isRepeat(unit));
    if (pictures.length === 0) return Promise.resolve(undefined);
    this.decoder ??= new Decoder(this.config, () => this.giveUp());
    return this.decoder.follow(pictures);
  }

  /** Notes whether a frame that has been decoded was ready in time. */
  onDone(isShown: boolean): void {
    this.debt = Math.max(0, this.debt + (isShown ? -CREDIT : 1));
    if (this.debt > MAX_DEBT) this.giveUp();
  }

  /** Drops the units that are too late for this frame. A decoder that needed them gives the stream up. */
  advance(frame: number): void {
    const isNeeded = (old: number) => old < frame - MAX_LATE_FRAMES && this.unitOf(old);
    // Or else the relay would go on sending no tiles, and only the base would show until a keyframe.
    if (this.decoder && [...this.waiting.keys()].some(isNeeded)) this.giveUp();
    this.forgetBefore(frame - MAX_LATE_FRAMES);
  }

  /** Closes the decoder. It starts again at the next keyframe. */
  close(): void {
    this.decoder?.close();
    this.decoder = this.reached = undefined;
    this.debt = 0;
  }

  private giveUp(): void {
    const waitMs = 3 * (this.device.original?.waitMs ?? FIRST_WAIT_MS / 3);
    this.device.original = { waitMs, retryAtMs: performance.now() + waitMs };
    this.waiting.clear();
    this.close();
  }

  /** The units that the decoder lacks for a frame, the oldest first. */
  private chain(frame: number): Unit[] | undefined {
    const chain: Unit[] = [];
    for (let unit = this.waiting.get(frame); unit; unit = this.waiting.get(unit.parent)) {
      chain.unshift(unit);
      if (unit.parent === null || unit.parent === this.reached) return chain;
    }
    return undefined;
  }

  private forgetBefore(frame: number): void {
    for (const old of this.waiting.keys()) if (old < frame) this.waiting.delete(old);
  }
}
