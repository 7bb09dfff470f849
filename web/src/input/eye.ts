/** Where the viewer looks, and how widely. */

import { areFinite } from "../clean";
import type { Stop } from "../messages";
import { clamp, degrees, type Fov, type Gaze, gaze, radians, wrapDeg } from "../sphere";

/** The angle across the longer side of the screen. */
const SPAN_DEG = { least: 25, first: 90, most: 110 };
/** A flung view loses speed with this time constant. */
const GLIDE_S = 0.25;
/** Slower than this, a glide has ended. */
const REST_DEG_S = 1;
/** Slower than this, a glide has only a few degrees to go, and the eye sees detail. */
const SETTLED_DEG_S = 20;
/** An input that says nothing for this long has stopped, and not just missed a redraw. */
const STILL_MS = 50;

/** A speed in yaw and in pitch, in degrees a second. */
export type Spin = readonly [yaw: number, pitch: number];

/** The one place that every kind of input steers. */
export class Eye {
  /** The screen's width over its height. */
  aspect = 16 / 9;
  /** The speed that held keys ask for. */
  push: Spin = [0, 0];
  /** The present speed, which tends toward `push`. */
  spin: Spin = [0, 0];
  /** A headset's field of view, which no zoom changes. */
  fixedFov: Fov | undefined;
  private spanDeg = SPAN_DEG.first;
  private latest = { gaze: gaze(0, 0), atMs: 0 };
  /** The animated move under way, if any. Any other input ends it. */
  private move: { from: Gaze; to: Gaze; spanMs: number; doneMs: number } | undefined;

  get gaze(): Gaze {
    return this.latest.gaze;
  }

  set gaze(to: Gaze) {
    if (!areFinite("a gaze", to?.yawDeg, to?.pitchDeg)) return;
    this.move = undefined;
    this.latest = { gaze: to, atMs: performance.now() };
  }

  /**
   * The latest time at which the gaze is known to have been what it is. A relay tells where a turn
   * will end from its acceleration, which a few milliseconds of error here would drown.
   */
  sampledMs(nowMs: number): number {
    return nowMs - this.latest.atMs < STILL_MS ? this.latest.atMs : nowMs;
  }

  get fov(): Fov {
    if (this.fixedFov) return this.fixedFov;
    const shorter = (ratio: number) =>
      2 * degrees(Math.atan(Math.tan(radians(this.spanDeg / 2)) * ratio));
    return this.aspect >= 1
      ? [this.spanDeg, shorter(1 / this.aspect)]
      : [shorter(this.aspect), this.spanDeg];
  }

  /** Where a fling or an animated move will leave the view, so that a relay can send those tiles first. */
  get stop(): Stop | undefined {
    if (this.move) return { gaze: this.move.to, inMs: this.move.spanMs - this.move.doneMs };
    const speed = Math.hypot(...this.spin);
    if (speed < SETTLED_DEG_S || Math.hypot(...this.push) > 0) return undefined;
    const { yawDeg, pitchDeg } = this.gaze;
    return {
      gaze: gaze(yawDeg + this.spin[0] * GLIDE_S, pitchDeg + this.spin[1] * GLIDE_S),
      inMs: 1000 * GLIDE_S * Math.log(speed / SETTLED_DEG_S),
    };
  }

  /** `atMs` is when it happened, such as an event's `timeStamp`. */
  turn(yawDeg: number, pitchDeg: number, atMs = performance.now()): void {
    if (!areFinite("a turn", yawDeg, pitchDeg, atMs)) return;
    this.move = undefined;
    this.latest = { gaze: gaze(this.gaze.yawDeg + yawDeg, this.gaze.pitchDeg + pitchDeg), atMs };
  }

  /** Turns smoothly to a gaze, the shorter way round, unless the user steers meanwhile. */
  moveTo(to: Gaze, spanMs: number): void {
    if (!areFinite("a move", to?.yawDeg, to?.pitchDeg, spanMs)) return;
    this.spin = [0, 0];
    this.move = { from: this.gaze, to, spanMs: Math.max(spanMs, 1), doneMs: 0 };
  }

  /** Magnifies the view; a factor under 1 widens it. */
  zoom(factor: number): void {
    if (!areFinite("a zoom", factor)) return;
    this.spanDeg = clamp(this.spanDeg / factor, SPAN_DEG.least, SPAN_DEG.most);
  }

  /** Lets so many seconds pass. */
  glide(spanS: number): void {
    const { move } = this;
    if (move && Math.hypot(...this.push) === 0) {
      const { from, to, spanMs } = move;
      move.doneMs = Math.min(move.doneMs + 1000 * spanS, spanMs);
      const share = (1 - Math.cos((Math.PI * move.doneMs) / spanMs)) / 2;
      this.gaze = gaze(
        from.yawDeg + share * wrapDeg(to.yawDeg - from.yawDeg),
        from.pitchDeg + share * (to.pitchDeg - from.pitchDeg),
      );
      if (move.doneMs < spanMs) this.move = move;
      return;
    }
    const kept = Math.exp(-spanS / GLIDE_S);
    const ease = (axis: 0 | 1) => this.push[axis] + (this.spin[axis] - this.push[axis]) * kept;
    const [before, { push }] = [this.spin, this];
    const moved = (axis: 0 | 1) =>
      push[axis] * spanS + (before[axis] - push[axis]) * GLIDE_S * (1 - kept);
    this.spin = [ease(0), ease(1)];
    if (Math.hypot(...this.spin) < REST_DEG_S && Math.hypot(...this.push) === 0) this.spin = [0, 0];
    else this.turn(moved(0), moved(1));
  }
}
