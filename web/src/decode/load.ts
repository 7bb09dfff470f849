/** Measures how much of the time between frames goes to decoding. */

import type { LoadSample } from "./limits";

/** A sample is taken this often. */
const SAMPLE_MS = 500;

/** Follows a pipeline of pictures. */
export class LoadMeter {
  /** For each number of pictures in the pipeline, how long it has held that many. */
  private heldMs: number[] = [];
  private held = 0;
  private changedMs: number;
  private pictures = 0;
  private softMs = 0;
  /** The fewest frames that the base's decoder has kept to itself. */
  private keptBack = Number.POSITIVE_INFINITY;
  /** The least time that the base has taken. It is so small that this is the decoders' fixed latency. */
  private latencyMs = Number.POSITIVE_INFINITY;

  constructor(
    private readonly frameMs: number,
    private sinceMs: number,
  ) {
    this.changedMs = sinceMs;
  }

  /** Notes that the pipeline now holds so many pictures that are not finished. */
  onHeld(nowMs: number, held: number): void {
    this.heldMs[this.held] = (this.heldMs[this.held] ?? 0) + nowMs - this.changedMs;
    this.held = held;
    this.changedMs = nowMs;
  }

  /** Notes that the base's decoder has given a frame after so long, and still has so many to give. */
  onBase(tookMs: number, pending: number): void {
    this.pictures++;
    this.latencyMs = Math.min(this.latencyMs, tookMs);
    this.keptBack = Math.min(this.keptBack, pending);
  }

  /** Notes that a picture has left without a tile in view whose chain was still being decoded. */
  onSoft(): void {
    this.softMs += this.frameMs;
  }

  /** The next sample, if it is time for one and anything has been decoded. */
  sample(nowMs: number): LoadSample | undefined {
    const spanMs = nowMs - this.sinceMs;
    if (spanMs < SAMPLE_MS) return undefined;
    this.onHeld(nowMs, this.held);
    // A picture that a decoder keeps back until it is fed the next is not being worked on.
    const heldMs = this.heldMs.slice(this.keptBack + 1).reduce((sum, span) => sum + span, 0);
    // Latency that no lower level would shorten is not load: hardware has much of it.
    const busyMs = heldMs - (this.keptBack === 0 ? this.pictures * this.latencyMs : 0);
    const load = busyMs / (this.pictures * this.frameMs);
    const { softMs } = this;
    this.softMs = 0;
    this.heldMs = [];
    this.pictures = 0;
    this.keptBack = Number.POSITIVE_INFINITY;
    this.sinceMs = nowMs;
    return Number.isFinite(load) ? { spanMs, load, softMs } : undefined;
  }
}
