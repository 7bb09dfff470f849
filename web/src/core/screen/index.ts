/**
 * What a viewer shows: whole frames, a fixed delay behind the camera, over the base.
 *
 * A screen takes fragments from any relay. It composes each frame once, from units of that frame
 * alone: a tile that is late shows the base, never an older tile.
 */

import type { Fov, Gaze } from "../sphere";
import { type Micros, NEVER, type Take, type Unit, type UnitId } from "../unit";
import type { Fragment } from "../wire/media";
import type { Due, Remainder, View } from "../wire/report";
import { Head } from "./head";
import { type Picture, type Settings, Showing } from "./showing";

export type { Picture, Settings };

/** A viewer's assembly and playout. */
export class Screen {
  /** Time that media spends between regions. It comes out of the delay, so frames are no older. */
  detour: Micros = 0;
  private readonly head = new Head();
  private showing: Showing | undefined;

  constructor(private readonly settings: Settings) {}

  /** The take being followed. */
  get take(): Take | undefined {
    return this.showing?.take;
  }

  /** Follows a take from now on, and says so, unless it or a later one is being followed. */
  begin(take: Take): boolean {
    if (this.take && this.take.id >= take.id) return false;
    this.showing = new Showing(take, this.settings, this.head, this.showing ? -NEVER : NEVER);
    return true;
  }

  /** Notes where the head points. */
  look(now: Micros, gaze: Gaze): void {
    this.head.look(now, gaze);
  }

  /** Notes a zoom, a new size of window, or a new number of decoders. */
  refit(fovDeg: Fov, decoders: number): void {
    Object.assign(this.settings, { fovDeg, decoders });
  }

  /** Takes in a fragment, and returns its unit the first time that is whole. May throw. */
  onFragment(now: Micros, fragment: Fragment): Unit | undefined {
    if (fragment.header.take !== this.take?.id) return undefined;
    return this.showing?.onFragment(now, fragment);
  }

  /** The picture to show now, if there is a new one. */
  poll(now: Micros): Picture | undefined {
    return this.showing?.poll(now, this.detour);
  }

  /** When a frame of the base last came to be whole, with all its chain. */
  restocked(): Micros {
    return this.showing?.restocked ?? NEVER;
  }

  /** When {@link poll} is next needed. */
  deadline(): Micros {
    return this.showing?.deadline() ?? NEVER;
  }

  /** The head and the screen, for a report. */
  view(): View {
    const [{ at, gaze, velocityDegS }, { fovDeg, decoders }] = [this.head, this.settings];
    return { at, gaze, velocityDegS, fovDeg, decoders };
  }

  /** When frames will be shown, for a report. */
  due(): Due | null {
    return this.showing?.due() ?? null;
  }

  /** The newest unit that can be decoded on each recently used track, the base first. */
  holds(): UnitId[] {
    return this.showing?.stock.newest() ?? [];
  }

  /** The newest keyframe of the base, if only part of it has come. */
  partial(): Remainder | null {
    return this.showing?.partial() ?? null;
  }
}
