/** Which tracks to decode for a picture, and which to get ready for later ones. */

import { LEVELS, type Level, trackOf, type Unit } from "../media";
import type { UnitBuffer } from "./units";
import type { Wanted } from "./wanted";

/** A decoder that follows a track lacks at most one unit of each temporal layer. More make an entry. */
const MAX_STEP_UNITS = 2;
/** A track of which nothing has come for so many frames is no longer being sent. */
const REACH_FRAMES = 32;

/** One track of a picture. */
export interface Choice {
  readonly tile: number;
  readonly level: Level;
  readonly track: number;
  readonly chain: readonly Unit[];
  /** Whether its decoder has yet to catch up with it. */
  readonly isEntry: boolean;
}

/** All that the choice for one picture depends on. */
export interface Situation {
  readonly frame: number;
  readonly units: UnitBuffer;
  readonly wanted: Wanted;
  /** The tiles of the last picture. */
  readonly showing: ReadonlySet<number>;
  /** How many more entries may be decoded now. */
  readonly freeEntries: number;
  /** How many units of a chain have yet to be decoded. */
  lacking(chain: readonly Unit[]): number;
  /** Whether a chain has been found not to decode. */
  isSpoiled(chain: readonly Unit[]): boolean;
}

/** The levels at which a tile could be shown, the best first. */
function offers(tile: number, situation: Situation): Choice[] {
  const { frame, units, wanted } = situation;
  const found: Choice[] = [];
  for (const level of LEVELS) {
    const track = trackOf(tile, level);
    // Beside the view a relay may send only reference frames, which are not worth showing.
    const isFlowing = units.get(track, frame - 1) ?? units.get(track, frame + 1);
    const chain = (isFlowing || wanted.inView.includes(tile)) && units.chain(track, frame);
    if (!chain || situation.isSpoiled(chain)) continue;
    found.unshift({
      tile,
      level,
      track,
      chain,
      isEntry: situation.lacking(chain) > MAX_STEP_UNITS,
    });
  }
  return found;
}

/**
 * For each tile, the most needed first, the track to decode, and then any that shows in its place if it
 * is late. Entries take turns, so that the most needed is not as slow as the last. Meanwhile a tile stays
 * at its level, takes the low one in place of a higher, or if it is not showing, waits.
 */
export function chooseTracks(situation: Situation): Choice[] {
  const { inView, near } = situation.wanted;
  const [chosen, fallbacks] = [[] as Choice[], [] as Choice[]];
  let { freeEntries } = situation;
  for (const tile of [...inView, ...near]) {
    const [best, ...lower] = offers(tile, situation);
    if (!best) continue;
    const cheap = lower.find((it) => !it.isEntry);
    if (!best.isEntry) {
      chosen.push(best);
    } else if (freeEntries-- > 0) {
      chosen.push(best);
      if (cheap) fallbacks.push(cheap);
    } else {
      const low = lower.find((it) => it.level === 0 && inView.includes(tile));
      const meanwhile = cheap ?? low ?? (situation.showing.has(tile) ? best : undefined);
      if (meanwhile) chosen.push(meanwhile);
    }
  }
  return [...chosen, ...fallbacks];
}

/**
 * The ancestors of tracks that a relay is sending and that are not `chosen`, for at most so many tiles.
 * A decoder that has been fed those enters its track by a frame or two, and no longer by a chain.
 */
export function chainsToPrepare(
  situation: Situation,
  chosen: readonly Choice[],
  most: number,
): Unit[][] {
  const { frame, units, wanted } = situation;
  const chains = [];
  for (const tile of [...wanted.inView, ...wanted.near, ...wanted.far]) {
    if (chains.length === most) break;
    const shown = chosen.find((it) => it.tile === tile)?.level ?? -1;
    const better = LEVELS.filter((level) => level > shown);
    const chain = better
      .map((level) => units.ancestors(trackOf(tile, level), frame, REACH_FRAMES))
      .findLast((it) => it.length > 0 && !situation.isSpoiled(it));
    if (chain) chains.push(chain);
  }
  return chains;
}
