/** Times how long the view takes to become sharp after each turn. */

import type { Level, Take } from "./media";
import { angleDeg, cachedCoverage, type Fov, type Gaze } from "./sphere";

/** The gaze has turned once it has moved this far since the last turn. */
const TURN_DEG = 30;
/** A head that is faster than this, over `SPEED_MS`, sees no detail. */
const FAST_DEG_S = 100;
const SPEED_MS = 50;
/** Sharpness counts once it has lasted this long. */
const HOLD_MS = 300;
/** A turn that is not sharp by then never was. */
const GIVE_UP_MS = 2000;
/** At most this share of a sharp focus is below the owed level. */
const SOFT_SHARE = 0.05;
/** The focus is the part of the view this near the gaze. */
export const FOCUS_RADIUS_DEG = 30;

/** What the screen shows at one moment. */
export interface Moment {
  readonly atMs: number;
  readonly gaze: Gaze;
  readonly fov: Fov;
  /** The level of each tile that is drawn; empty while the picture is frozen. */
  readonly levels: ReadonlyMap<number, Level>;
}

interface Turn {
  readonly startMs: number;
  readonly owed: number;
  sharpSinceMs: number | undefined;
  heldMs: number;
}

/** Follows one take's turns, as `docs/dev/measuring.md` defines them. */
export class TurnMeter {
  /** The focus's level when the head last was slow, with no turn under way. */
  private levelBefore = 0;
  private recent: Moment[] = [];
  private anchor: Gaze | undefined;
  private turned = false;
  private turns: Turn[] = [];
  private readonly focusAt: ReturnType<typeof cachedCoverage>;

  /** A turn is sharp once the focus is as sharp as it was before. */
  constructor(take: Take) {
    this.focusAt = cachedCoverage(take.layout, FOCUS_RADIUS_DEG);
  }

  /** Takes in a moment. Returns the milliseconds of each turn that it settles: infinite if late. */
  note(now: Moment): number[] {
    const stepMs = now.atMs - (this.recent.at(-1) ?? now).atMs;
    const slow = this.speedDegS(now) < FAST_DEG_S;
    this.anchor ??= now.gaze;
    this.turned ||= angleDeg(this.anchor, now.gaze) >= TURN_DEG;
    if (!slow) return [];
    const focus = this.focusAt(now.gaze, now.fov);
    const level = levelOf(focus, now.levels);
    if (this.turned) {
      this.turns.push({
        startMs: now.atMs,
        owed: Math.max(this.levelBefore, 0),
        sharpSinceMs: undefined,
        heldMs: 0,
      });
      this.anchor = now.gaze;
      this.turned = false;
    }
    if (this.turns.length === 0) this.levelBefore = level;
    const settled: number[] = [];
    this.turns = this.turns.filter((turn) => {
      const spanMs = advance(turn, now.atMs, stepMs, level >= turn.owed);
      if (spanMs !== undefined) settled.push(spanMs);
      return spanMs === undefined;
    });
    return settled;
  }

  private speedDegS(now: Moment): number {
    const from = this.recent.findLastIndex((moment) => moment.atMs <= now.atMs - SPEED_MS);
    this.recent = [...this.recent.slice(Math.max(from, 0)), now];
    const [then = now] = this.recent;
    return (angleDeg(then.gaze, now.gaze) * 1000) / Math.max(now.atMs - then.atMs, 1);
  }
}

/** The highest level that nearly all of a focus has; -1 for the base. */
function levelOf(focus: ReadonlyMap<number, number>, levels: Moment["levels"]): number {
  const shareBelow = (level: number) =>
    [...focus].reduce(
      (sum, [tile, share]) => sum + ((levels.get(tile) ?? -1) < level ? share : 0),
      0,
    );
  return [2, 1, 0].find((level) => shareBelow(level) <= SOFT_SHARE) ?? -1;
}

/** Moves a turn on by one slow moment, and returns its time to sharp once that is known. */
function advance(turn: Turn, atMs: number, stepMs: number, sharp: boolean): number | undefined {
  turn.heldMs = sharp && turn.sharpSinceMs !== undefined ? turn.heldMs + stepMs : 0;
  turn.sharpSinceMs = sharp ? (turn.sharpSinceMs ?? atMs) : undefined;
  const spanMs = (turn.sharpSinceMs ?? atMs) - turn.startMs;
  if (spanMs > GIVE_UP_MS) return Number.POSITIVE_INFINITY;
  return turn.heldMs >= HOLD_MS ? spanMs : undefined;
}
