/** One video decoder, which can be moved onto any frame of any track by its chain. */

import type { Unit } from "../media";
import { type Image, imageOf } from "./image";

/** A keyframe states its size within so many bytes, in H.264's SPS as in AV1's sequence header. */
const HEADER_BYTES = 16;

/** H.264's frame numbers wrap, so a decoder that skips more frames may no longer find an old reference. */
const MAX_SKIP_FRAMES = 4;

/** The units of `chain` that a decoder still has to be fed, after those it has had. */
function missing(chain: readonly Unit[], fed: readonly Unit[]): readonly Unit[] {
  const shared = chain.findLastIndex((unit) => fed.includes(unit));
  const next = chain[shared + 1];
  const last = fed.at(-1);
  // References are overwritten as a decoder goes on, so it can only go back by starting again.
  if (!next || !last || next.frame <= last.frame) return chain;
  const follows =
    shared > 0 || next.parent === last.frame || next.frame - last.frame <= MAX_SKIP_FRAMES;
  return follows ? chain.slice(shared + 1) : chain;
}

/** Browsers take back a decoder that has long been idle with this error, which is nobody's fault. */
const isQuota = (error: unknown) =>
  error instanceof DOMException && error.name === "QuotaExceededError";

interface Job {
  /** The timestamp of the chunk whose frame is wanted. */
  readonly stamp: number;
  /** False for an ancestor that is decoded in time to spare. */
  readonly isForPicture: boolean;
  readonly finish: (image: Image | undefined) => void;
}

/** Decodes chains in the order given. Each keyframe states its own size, so any track will do. */
export class Decoder {
  /** Whether it has ever given a frame. */
  isWorking = false;
  /** Whether it has failed on a chain after having worked. */
  isBroken = false;
  private isClosed = false;
  private decoder: VideoDecoder | undefined;
  /** What it has been fed since its last keyframe. */
  private fed: Unit[] = [];
  /** How that keyframe began. */
  private header = "";
  private stamp = 0;
  private readonly jobs: Job[] = [];
  /** When it was last fed, or gave a frame. */
  private activeMs = performance.now();

  constructor(
    readonly config: VideoDecoderConfig,
    /** Called when it has failed, and is closed. */
    private readonly onFailure: (decoder: Decoder) => void,
  ) {}

  /** How many chains it has yet to finish. Some decoders give a frame only when fed the next. */
  get pending(): number {
    return this.jobs.length;
  }

  /** The track that it was last fed. */
  get track(): number | undefined {
    return this.fed[0]?.track;
  }

  /** For how long it has neither been fed nor given a frame. */
  get silentMs(): number {
    return performance.now() - this.activeMs;
  }

  /** The image of a chain's last unit, or nothing if it could not be decoded. */
  decode(chain: readonly Unit[]): Promise<Image | undefined> {
    return new Promise((finish) => this.begin(missing(chain, this.fed), true, finish));
  }

  /** The same of units that follow those it has been fed, in a track that skips none. */
  follow(units: readonly Unit[]): Promise<Image | undefined> {
    return new Promise((finish) => this.begin(units, true, finish));
  }

  /** Whether it has been fed this frame of a track, or a later one. */
  hasReached(track: number, frame: number): boolean {
    const last = this.fed.at(-1);
    return last?.track === track && last.frame >= frame;
  }

  /** How many units it must be fed to have had all of a chain. */
  lacking(chain: readonly Unit[]): number {
    return chain.at(-1) === this.fed.at(-1) ? 0 : missing(chain, this.fed).length;
  }

  /** Feeds it at most so many of the ancestors that it lacks. `onDone` follows, unless it lacks none. */
  stepAlong(ancestors: readonly Unit[], most: number, onDone: () => void): void {
    if (this.isClosed || this.fed.includes(ancestors.at(-1) as Unit)) return;
    this.begin(missing(ancestors, this.fed).slice(0, most), false, () => queueMicrotask(onDone));
  }

  /** Closes it, and tells its owner why. */
  fail(error: unknown): void {
    if (this.isClosed) return;
    this.isBroken = this.isWorking && !isQuota(error);
    this.close();
    this.onFailure(this);
  }

  /** Frees what the browser holds for it, for good. */
  close(): void {
    this.isClosed = true;
    if (this.decoder?.state !== "closed") this.decoder?.close();
    for (const job of this.jobs.splice(0)) job.finish(undefined);
  }

  private begin(units: readonly Unit[], isForPicture: boolean, finish: Job["finish"]): void {
    this.activeMs = performance.now();
    this.jobs.push({ stamp: this.stamp + units.length, isForPicture, finish });
    try {
      for (const unit of units) this.feed(unit);
    } catch (error) {
      this.fail(error);
    }
  }

  private feed(unit: Unit): void {
    this.decoder ??= new VideoDecoder({
      output: (frame) => this.onFrame(frame),
      error: (error) => this.fail(error),
    });
    const type = unit.parent === null ? "key" : "delta";
    if (type === "key") {
      // WebKit keeps the size of the first frame since a decoder was configured, and crops to it.
      const header = unit.bytes.subarray(0, HEADER_BYTES).join();
      if (header !== this.header) this.decoder.configure(this.config);
      this.header = header;
      this.fed = [];
    }
    this.fed.push(unit);
    this.decoder.decode(new EncodedVideoChunk({ type, timestamp: ++this.stamp, data: unit.bytes }));
  }

  private onFrame(frame: VideoFrame): void {
    this.isWorking = true;
    this.activeMs = performance.now();
    // Frames come out in the order fed, so one that has been passed over never will.
    while (this.jobs[0] && this.jobs[0].stamp < frame.timestamp)
      this.jobs.shift()?.finish(undefined);
    const job = this.jobs[0]?.stamp === frame.timestamp ? this.jobs.shift() : undefined;
    if (!job?.isForPicture) {
      frame.close();
      job?.finish(undefined);
      return;
    }
    imageOf(frame).then(job.finish, (error) => {
      job.finish(undefined);
      this.fail(error);
    });
  }
}
