/** Times how long the view takes to become sharp after each turn. */

import type { Level, Take } from "./media";
import { angleDeg, coverage, type Fov, type Gaze } from "./sphere";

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
const FOCUS_RADIUS_DEG = 30;
/** The owed level fits this share of the link; toward a pole, with more tiles, the second. */
const LINK_SHARES = [0.7, 0.9] as const;

/** What the screen shows at one moment. */
export interface Moment {
  readonly atMs: number;
  readonly gaze: Gaze;
  readonly fov: Fov;
  /** The level of each tile that is drawn; empty while the picture is frozen. */
  readonly levels: ReadonlyMap<number, Level>;
  /** In bits a second. */
  readonly linkRate: number;
}

interface Turn {
  readonly startMs: number;
  readonly owed: number;
  sharpSinceMs: number | undefined;
  heldMs: number;
}

/** Follows one take's turns, as `docs/browser.md` defines them. */
export class TurnMeter {
  /** The most tiles that the focus touches on the horizon. */
  private readonly horizonTiles: number;
  private recent: Moment[] = [];
  private anchor: Gaze | undefined;
  private turned = false;
  private turns: Turn[] = [];

  constructor(private readonly take: Take) {
    const tilesAt = (yawDeg: number) =>
      coverage(take.layout, { yawDeg, pitchDeg: 0 }, [90, 90], FOCUS_RADIUS_DEG).size;
    this.horizonTiles = Math.max(...Array.from({ length: 24 }, (_, step) => tilesAt(step * 4)));
  }

  /** Takes in a moment. Returns the milliseconds of each turn that it settles: infinite if late. */
  note(now: Moment): number[] {
    const stepMs = now.atMs - (this.recent.at(-1) ?? now).atMs;
    const slow = this.speedDegS(now) < FAST_DEG_S;
    this.anchor ??= now.gaze;
    this.turned ||= angleDeg(this.anchor, now.gaze) >= TURN_DEG;
    if (!slow || (!this.turned && this.turns.length === 0)) return [];
    const focus = [...coverage(this.take.layout, now.gaze, now.fov, FOCUS_RADIUS_DEG)];
    if (this.turned) {
      const owed = this.owed(focus.length, now.linkRate);
      this.turns.push({ startMs: now.atMs, owed, sharpSinceMs: undefined, heldMs: 0 });
      this.anchor = now.gaze;
      this.turned = false;
    }
    const settled: number[] = [];
    this.turns = this.turns.filter((turn) => {
      const soft = focus.filter(([tile]) => (now.levels.get(tile) ?? -1) < turn.owed);
      const softShare = soft.reduce((sum, [, share]) => sum + share, 0);
      const spanMs = advance(turn, now.atMs, stepMs, softShare <= SOFT_SHARE);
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

  private owed(focusTiles: number, linkRate: number): number {
    const { baseRate, levelRates, layout } = this.take;
    const fits = (rate: number, tiles: number, share: number) =>
      baseRate + (rate * tiles) / layout.tiles.length <= share * linkRate;
    const level = levelRates.findLastIndex(
      (rate) =>
        fits(rate, this.horizonTiles, LINK_SHARES[0]) && fits(rate, focusTiles, LINK_SHARES[1]),
    );
    return Math.max(level, 0);
  }
}

/** Moves a turn on by one slow moment, and returns its time to sharp once that is known. */
function advance(turn: Turn, atMs: number, stepMs: number, sharp: boolean): number | undefined {
  turn.heldMs = sharp && turn.sharpSinceMs !== undefined ? turn.heldMs + stepMs : 0;
  turn.sharpSinceMs = sharp ? (turn.sharpSinceMs ?? atMs) : undefined;
  const spanMs = (turn.sharpSinceMs ?? atMs) - turn.startMs;
  if (spanMs > GIVE_UP_MS) return Number.POSITIVE_INFINITY;
  return turn.heldMs >= HOLD_MS ? spanMs : undefined;
}
