/** The playout of one take: which frame to show when, and with which tiles. */

import { Atlas, type Nearby } from "../atlas";
import { RecentMin } from "../extreme";
import { Assembler } from "../hop/assembler";
import { clamp, type Fov, tileCount } from "../sphere";
import {
  BASE,
  frameSpan,
  type Level,
  type Micros,
  ms,
  NEVER,
  type Take,
  trackOf,
  type Unit,
} from "../unit";
import type { Fragment } from "../wire/media";
import { type Due, MAX_GAPS, type Remainder } from "../wire/report";
import type { Head } from "./head";
import { Stock } from "./stock";

/** The first picture waits only this long. Each frame then adds this share of itself to that. */
const FIRST_DELAY = ms(120);
const DELAY_STEP = 0.15;
/** How long the quickest delivery is remembered. */
const TRANSIT_MEMORY = ms(4000);
/** A sharp picture is held at most this long beyond its time, rather than replaced by a soft one. */
const MAX_HOLD = ms(135);
/** A focus that has been softer for this long is no longer expected to get its level back. */
const SHARP_MEMORY = ms(800);
/** A frame this late is a step in catching up, shown only so that the picture does not freeze. */
const STALE = ms(60);
/** The first picture waits until this long after the take was known for the chain to reach the present. */
const FIRST_HOLD = ms(1800);
/** When the base stops coming, this many of the last frames, and this share, are spread out. */
const MAX_RESERVE = 2;
const RESERVE_SHARE = 0.34;
/** Holding may skip this share of the frames, and save up for this many holds. */
const SKIP_SHARE = 0.04;
const SAVED_HOLDS = 3;
/** A frame with this percentage of the focus softer than before is worth waiting for. */
const NOTICEABLE_SHARE = 4;
/** Slower than this, the head is at rest, and nothing outside the view outshines the focus. */
const REST_DEG_S = 30;
/** Faster than this, it sees no detail. */
const FAST_DEG_S = 100;
/** A modest link carries this many times the base, in packets of this size. */
const LINK_OVER_BASE = 6;
const PACKET_BYTES = 1400;
/** The most frames waiting to be shown. */
const MAX_WAITING = 256;

/** What the viewer's device is like. */
export interface Settings {
  /** In whole degrees. */
  readonly fovDeg: Fov;
  /** The most tiles that it can decode at once; 0 for no limit. */
  readonly decoders: number;
  /** How long after its earliest possible arrival a frame is shown. */
  readonly delay: Micros;
}

interface Moment {
  readonly frame: number;
  /** On the camera's clock. */
  readonly captured: Micros;
}

/** One composed frame. Its base, and each tile named, have arrived with their whole chains. */
export interface Picture extends Moment {
  /** For each tile, the level drawn over the base, if any. */
  readonly levels: readonly (Level | null)[];
}

/** A tile's level in a picture, with the base below every level. */
const rank = (picture: Picture, tile: number) => picture.levels[tile] ?? -1;

/** The state of one take. */
export class Showing {
  readonly stock: Stock;
  private readonly atlas: Atlas;
  private readonly assembler = new Assembler();
  /** Arrival on our clock less capture on the camera's, at its quickest. */
  private readonly transit = new RecentMin(TRANSIT_MEMORY);
  private delay: Micros;
  /** The frames not yet shown whose base can be decoded, in order. */
  private readonly waiting: Moment[] = [];
  /** When one was last added. */
  restocked: Micros | undefined;
  /** The newest frame of which some base has come. */
  private newest: Moment | undefined;
  /** The same among its keyframes. */
  private keyframe = -1;
  /** And among the frames predicted from one. If that was halved, this is the other half. */
  private refinement = -1;
  private shown: { readonly at: Micros; readonly picture: Picture } | undefined;
  /** When to look again at a frame that is being waited for. */
  private retryAt: Micros | undefined;
  /** How much holding and leaping is allowed. */
  private credit = MAX_HOLD;
  /** The focus's best rank lately, and when it last had it. */
  private sharpest = { at: 0, rank: -1 };

  constructor(
    readonly take: Take,
    private readonly settings: Settings,
    private readonly head: Head,
    /** When to show a first picture, however old. A take that follows another does not wait. */
    private firstBy: Micros,
  ) {
    this.atlas = new Atlas(take.layout);
    this.stock = new Stock(trackOf(tileCount(take.layout), 0));
    this.delay = Math.min(FIRST_DELAY, settings.delay);
  }

  onFragment(now: Micros, fragment: Fragment): Unit | undefined {
    const { header } = fragment;
    if (!this.stock.lacks(header)) return undefined;
    if (header.track === BASE) {
      this.transit.push(now, now - header.captured);
      if (header.parent === null) this.keyframe = Math.max(this.keyframe, header.frame);
      if (header.parent === this.keyframe)
        this.refinement = Math.max(this.refinement, header.frame);
      if (!this.newest || header.frame > this.newest.frame) this.newest = header;
    }
    const unit = this.assembler.push(now, fragment);
    for (const freed of unit ? this.stock.add(header) : []) {
      if (freed.track === BASE) {
        this.enqueue(freed);
        this.restocked = now;
      }
      // A held frame may now have a successor.
      if (freed.track === BASE && this.retryAt !== undefined) this.retryAt = now;
      // It may be what a held frame waits for, or complete the next frame's focus.
      if (freed.frame <= (this.near(now)?.frame ?? -2) + 1) this.retryAt = now;
    }
    return unit;
  }

  poll(now: Micros, detour: Micros): Picture | undefined {
    this.firstBy = Math.min(this.firstBy, now + FIRST_HOLD);
    const picture = this.choose(now);
    if (!picture) return undefined;
    // On the links that suit a thin take, even the quickest packet is long on its way.
    const sending = (PACKET_BYTES * 8e6) / (this.take.base_rate * LINK_OVER_BASE);
    const onTheWay = Math.min(sending + detour, this.settings.delay / 4);
    const longest = this.settings.delay - Math.trunc(onTheWay);
    this.delay = Math.min(this.delay + this.frames(DELAY_STEP), longest);
    return picture;
  }

  deadline(): Micros {
    return this.retryAt ?? this.dueAt(this.waiting[0]);
  }

  due(): Due | null {
    if (!this.newest) return null;
    const frame = this.shown ? this.shown.picture.frame + 1 : this.newest.frame;
    const at = this.dueAt(this.newest) + this.frames(frame - this.newest.frame);
    return { take: this.take.id, frame, at, hasShown: this.shown !== undefined };
  }

  partial(): Remainder | null {
    return this.remainder(this.keyframe) ?? this.remainder(this.refinement);
  }

  private remainder(frame: number): Remainder | null {
    const gaps = this.assembler.gaps({ track: BASE, frame });
    const rest = gaps.splice(MAX_GAPS - 1).flat();
    if (rest.length > 0) gaps.push([Math.min(...rest), Math.max(...rest)]);
    return gaps.length > 0 ? { frame, gaps } : null;
  }

  private frames(count: number): Micros {
    return Math.trunc(frameSpan(this.take) * count);
  }

  private dueAt(moment: Moment | undefined): Micros {
    return moment ? moment.captured + (this.transit.get() ?? 0) + this.delay : NEVER;
  }

  /** Whether the picture has stood for so long that any frame is better than waiting for its time. */
  private hasStood(now: Micros): boolean {
    return now - (this.shown?.at ?? NEVER) > this.frames(1) + MAX_HOLD * 2;
  }

  /** The next frame, if it is due within one frame's time or wanted at once. */
  private near(now: Micros): Moment | undefined {
    const isNear = this.dueAt(this.waiting[0]) <= now + this.frames(1) || this.hasStood(now);
    return isNear ? this.waiting[0] : undefined;
  }

  private enqueue(moment: Moment): void {
    if (this.shown && moment.frame <= this.shown.picture.frame) return;
    const place = this.waiting.findLastIndex((other) => other.frame < moment.frame) + 1;
    // A frame can come twice if one far ahead has made the stock forget it.
    if (this.waiting[place]?.frame === moment.frame) return;
    this.waiting.splice(place, 0, moment);
    this.waiting.splice(MAX_WAITING);
  }

  /**
   * Shows the newest frame that is due, unless it would blur the focus and may be waited for.
   * A frame that sharpens the focus is shown as soon as it is next, or by a leap.
   */
  private choose(now: Micros): Picture | undefined {
    this.retryAt = undefined;
    while (this.overtakenAt() <= now) this.waiting.shift();
    const next = this.near(now);
    if (!next) return undefined;
    const after = this.sharpness(this.compose(next));
    const before = this.shown ? this.sharpness(this.shown.picture) : after;
    if (before >= this.sharpest.rank || now - this.sharpest.at > SHARP_MEMORY) {
      this.sharpest = { at: now, rank: before };
    }
    const isSeen = this.head.speedDegS() < FAST_DEG_S;
    const isSoft = isSeen && after <= before && after < this.sharpest.rank;
    const leap = isSoft ? this.leap(now, after) : 0;
    // A picture that is still sharp is held first.
    if (leap === 0 || before === this.sharpest.rank) {
      if (this.dueAt(next) > now && after <= before && !this.hasStood(now)) return undefined;
      const until = this.hold(now, next, isSeen && after < before);
      if (now < until) {
        this.retryAt = Math.min(until, this.overtakenAt());
        return undefined;
      }
    }
    return this.show(now, this.waiting.splice(0, leap + 1)[leap] ?? next);
  }

  /** When the next frame is skipped for the one after it. One of the reserve never is. */
  private overtakenAt(): Micros {
    const isSpare = !this.shown || this.waiting.length > this.reserve();
    return this.dueAt(isSpare ? this.waiting[1] : undefined);
  }

  /**
   * How many frames to skip for one that is sharper than `rank`, if one is due soon enough.
   * It is shown early, and stands until its time has come: a hold the other way round.
   */
  private leap(now: Micros, rank: number): number {
    const spare = this.credit > 0 ? Math.max(this.waiting.length - this.reserve() - 1, 0) : 0;
    const soon = this.waiting.slice(0, spare).filter((it) => this.dueAt(it) - now < MAX_HOLD);
    const index = soon.findIndex((it) => this.sharpness(this.compose(it)) > rank);
    return Math.max(index, 0);
  }

  /** A frame with every tile at the best level that has come. */
  private compose({ frame, captured }: Moment): Picture {
    const length = tileCount(this.take.layout);
    const levels = Array.from({ length }, (_, tile) => this.stock.best(tile, frame));
    return { frame, captured, levels };
  }

  private show(now: Micros, moment: Moment): Picture {
    if (this.shown) {
      const skipped = moment.frame - this.shown.picture.frame - 1;
      const credit = this.credit + this.frames(SKIP_SHARE - skipped);
      this.credit = clamp(credit, -MAX_HOLD, MAX_HOLD * SAVED_HOLDS);
    }
    this.shown = { at: now, picture: this.dimOutside(this.compose(moment)) };
    return this.shown.picture;
  }

  /** Until when to wait for something better than a frame that is due. */
  private hold(now: Micros, next: Moment, blurs: boolean): Micros {
    const isStale = now - this.dueAt(next) > Math.max(this.frames(1), STALE);
    if (!this.shown) return isStale ? this.firstBy : now;
    const isShort = isStale || this.waiting.length <= this.reserve();
    const longest = isShort ? MAX_HOLD : Math.min(MAX_HOLD, this.credit);
    return isShort || blurs ? this.shown.at + this.frames(1) + longest : now;
  }

  /** How many frames are kept for when the base stops. */
  private reserve(): number {
    return Math.min(Math.trunc((this.delay / this.frames(1)) * RESERVE_SHARE), MAX_RESERVE);
  }

  private nearby(): readonly Nearby[] {
    return this.atlas.around(this.head.gaze, this.settings.fovDeg);
  }

  /** The rank that nearly all of the focus has in a picture. */
  private sharpness(picture: Picture): number {
    const shareBelow = (level: number) =>
      this.nearby()
        .filter((near) => rank(picture, near.tile) < level)
        .reduce((sum, near) => sum + near.focusShare, 0);
    return [2, 1, 0].find((level) => shareBelow(level) <= NOTICEABLE_SHARE) ?? -1;
  }

  /** Lowers the tiles outside a resting view to the lowest level in its focus. */
  private dimOutside(picture: Picture): Picture {
    if (this.head.speedDegS() > REST_DEG_S) return picture;
    const nearby = this.nearby();
    const focus = nearby.filter((near) => near.focusGapDeg <= 2);
    const ceiling = Math.min(...focus.map((near) => rank(picture, near.tile)));
    const inView = (tile: number) => nearby.some((it) => it.tile === tile && it.viewGapDeg < -2);
    const levels = picture.levels.map((level, tile) =>
      level === null || inView(tile) ? level : this.stock.best(tile, picture.frame, ceiling),
    );
    return { ...picture, levels };
  }
}
