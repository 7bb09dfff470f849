/** One video decoder, which can be moved onto any frame of any track by its chain. */

import type { Unit } from "../media";
import { type Image, imageOf } from "./image";

/** A decoder that gives nothing back for this long is taken to be broken. */
const STALL_MS = 2000;

/** The units of `chain` that a decoder still has to be fed, after those it has had. */
function missing(chain: readonly Unit[], fed: readonly Unit[]): readonly Unit[] {
  const shared = chain.findLastIndex((unit) => fed.includes(unit));
  const next = chain[shared + 1];
  const last = fed.at(-1);
  // References are overwritten as a decoder goes on, so it can only go back by starting again.
  const goesOn = next && last && next.frame > last.frame;
  return goesOn ? chain.slice(shared + 1) : chain;
}

interface Job {
  /** The timestamp of the chunk whose frame is wanted. */
  readonly stamp: number;
  readonly finish: (image: Image | undefined) => void;
}

/** Decodes one chain at a time. After an error it starts afresh with the next. */
export class Decoder {
  private decoder: VideoDecoder | undefined;
  /** What it has been fed since its last keyframe. */
  private fed: Unit[] = [];
  private stamp = 0;
  private job: Job | undefined;

  constructor(
    private readonly config: VideoDecoderConfig,
    private readonly onError: (error: unknown) => void,
  ) {}

  /** Whether it is still at its last chain. It takes no other until then. */
  get busy(): boolean {
    return this.job !== undefined;
  }

  /** The image of a chain's last unit, or nothing if it could not be decoded. */
  decode(chain: readonly Unit[]): Promise<Image | undefined> {
    const units = missing(chain, this.fed);
    return new Promise((resolve) => {
      const stall = setTimeout(() => this.fail(new Error("the decoder stalled")), STALL_MS);
      const finish = (image: Image | undefined) => {
        clearTimeout(stall);
        if (this.job?.finish === finish) this.job = undefined;
        resolve(image);
      };
      this.job = { stamp: this.stamp + units.length, finish };
      try {
        for (const unit of units) this.feed(unit);
      } catch (error) {
        this.fail(error);
      }
    });
  }

  /** Frees what the browser holds for it. It may be used again. */
  close(): void {
    if (this.decoder?.state !== "closed") this.decoder?.close();
    this.decoder = undefined;
    this.fed = [];
    this.job?.finish(undefined);
  }

  private feed(unit: Unit): void {
    if (!this.decoder) {
      this.decoder = new VideoDecoder({
        output: (frame) => this.onFrame(frame),
        error: (error) => this.fail(error),
      });
      this.decoder.configure(this.config);
    }
    const type = unit.parent === null ? "key" : "delta";
    if (type === "key") this.fed = [];
    this.fed.push(unit);
    this.decoder.decode(new EncodedVideoChunk({ type, timestamp: ++this.stamp, data: unit.bytes }));
  }

  private onFrame(frame: VideoFrame): void {
    if (frame.timestamp !== this.job?.stamp) frame.close();
    else imageOf(frame).then(this.job.finish, (error) => this.fail(error));
  }

  private fail(error: unknown): void {
    // Browsers also take back a decoder that has long been idle, which is nobody's fault.
    if (this.busy) this.onError(error);
    this.close();
  }
}
