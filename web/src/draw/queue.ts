/**
 * Holds decoded pictures until it is their time to be drawn.
 *
 * Pictures are due evenly, but take unevenly long to decode: longest in a turn, when judder shows
 * most. So each is drawn a steady render delay after it was due, as in WebRTC's `VCMTiming`.
 */

/** By how much the render delay shortens with each picture that was decoded sooner. */
const SLEW_MS = 0.1;

/** About how much timers and redraws waver. */
const CADENCE_MS = 4;

/** A moment in milliseconds, on a clock that all threads share. */
export const sharedNowMs = () => performance.timeOrigin + performance.now();

/** The pictures between the decoders and the canvas. */
export class RenderQueue<Picture extends { readonly frame: number; readonly dueMs: number }> {
  private readonly pictures: Picture[] = [];
  /** The least and the most time that recent pictures took from being due to being decoded. */
  private leastMs = Number.POSITIVE_INFINITY;
  private delayMs = Number.NEGATIVE_INFINITY;

  /** How long after it was due the last picture was drawn. */
  private lastLagMs = 0;

  /** No picture is held for longer than `maxHoldMs`. */
  constructor(private readonly maxHoldMs: number) {}

  push(picture: Picture, nowMs: number): void {
    const tookMs = nowMs - picture.dueMs;
    this.leastMs = Math.min(this.leastMs + SLEW_MS, tookMs);
    const mostMs = Math.max(this.delayMs - SLEW_MS, tookMs);
    this.delayMs = Math.min(mostMs, this.leastMs + this.maxHoldMs);
    this.pictures.push(picture);
  }

  /** Changes the picture of a frame, and says whether that was still waiting. */
  amend(frame: number, change: (picture: Picture) => Picture): boolean {
    const index = this.pictures.findIndex((it) => it.frame === frame);
    const picture = this.pictures[index];
    if (picture) this.pictures[index] = change(picture);
    return picture !== undefined;
  }

  /** Takes out the pictures whose time has come by `nowMs`, the oldest first. */
  take(nowMs: number): Picture[] {
    const last = this.pictures.findLastIndex(({ dueMs }) => this.isTime(nowMs - dueMs));
    const taken = this.pictures.splice(0, last + 1);
    for (const { dueMs } of taken) this.lastLagMs = nowMs - dueMs;
    return taken;
  }

  /**
   * Pictures whose time falls near a redraw would by turns catch it and miss it, and so stand for one
   * redraw and for three. So one is drawn as late as the last, unless that is clearly wrong.
   */
  private isTime(lagMs: number): boolean {
    const marginMs = Math.min(CADENCE_MS, this.maxHoldMs);
    const keepsCadence = lagMs > this.lastLagMs - 2 * marginMs;
    return lagMs >= this.delayMs + (keepsCadence ? -marginMs : marginMs);
  }
}
