/** Which tracks to decode for a picture, and which to get ready for later ones. */

import { LEVELS, type Level, trackOf, type Unit } from "../media";
import type { UnitBuffer } from "./units";
import type { Wanted } from "./wanted";

/** A decoder that follows a track lacks at most one unit of each temporal layer. */
const MAX_STEP_UNITS = 2;
/** A track of which nothing has come for so many frames is no longer being sent. */
const REACH_FRAMES = 32;
/** A track that lacks the frame so far ahead may be about to give way to a lower level. */
const NOTICE_FRAMES = 3;
/** For so many tiles out of sight, about those of a focus, a decoder is kept ready. */
const MAX_PREPARED = 4;

/** One track of a picture. */
export interface Choice {
  readonly tile: number;
  readonly level: Level;
  readonly track: number;
  readonly chain: readonly Unit[];
}

/** All that the choice for one picture depends on. */
export interface Situation {
  readonly frame: number;
  readonly units: UnitBuffer;
  readonly wanted: Wanted;
  /** The tiles of the last picture. */
  readonly showing: ReadonlySet<number>;
  /** How many units of a chain have yet to be decoded. */
  lacking(chain: readonly Unit[]): number;
  /** Whether a chain has been found not to decode. */
  isSpoiled(chain: readonly Unit[]): boolean;
}

/** The levels at which a tile has arrived, the best first. */
function offers(tile: number, situation: Situation): Choice[] {
  const { frame, units, wanted } = situation;
  const found: Choice[] = [];
  for (const level of LEVELS) {
    const track = trackOf(tile, level);
    // Beside the view a relay may send only reference frames, which are not worth showing.
    const isFlowing = units.get(track, frame - 1) ?? units.get(track, frame + 1);
    const chain = (isFlowing || wanted.inView.includes(tile)) && units.chain(track, frame);
    if (chain && !situation.isSpoiled(chain)) found.unshift({ tile, level, track, chain });
  }
  return found;
}

/**
 * For each tile, the most needed first, the best track whose decoder has caught up. Only a tile that
 * would else vanish from the view is given one that needs a whole chain.
 */
export function chooseTracks(situation: Situation): Choice[] {
  const { inView, near } = situation.wanted;
  return [...inView, ...near].flatMap((tile) => {
    const all = offers(tile, situation);
    const ready = all.find((it) => situation.lacking(it.chain) <= MAX_STEP_UNITS);
    return ready ?? (situation.showing.has(tile) && inView.includes(tile) ? all.slice(0, 1) : []);
  });
}

/** What a decoder must be fed to catch up with a track. */
export interface Entry {
  readonly tile: number;
  readonly track: number;
  readonly ancestors: readonly Unit[];
  /** Whether its tile is on the screen, or about to be. */
  readonly isUrgent: boolean;
}

/** The tracks that a relay is sending, and that tiles may show next in place of those `chosen`. */
export function entriesOf(situation: Situation, chosen: readonly Choice[]): Entry[] {
  const { frame, units, wanted } = situation;
  const entryOf =
    (isUrgent: boolean) =>
    (tile: number): Entry[] => {
      const shown = chosen.find((it) => it.tile === tile)?.track;
      const [best] = offers(tile, situation);
      if (isUrgent && best && best.track !== shown)
        return [{ tile, track: best.track, ancestors: best.chain.slice(0, -1), isUrgent }];
      for (const track of LEVELS.map((level) => trackOf(tile, level)).reverse()) {
        if (track === shown && units.get(track, frame + NOTICE_FRAMES)) break;
        const ancestors = track === shown ? [] : units.ancestors(track, frame, REACH_FRAMES);
        if (ancestors.length > 0 && !situation.isSpoiled(ancestors))
          return [{ tile, track, ancestors, isUrgent }];
      }
      return [];
    };
  const urgent = [...wanted.inView, ...wanted.near].flatMap(entryOf(true));
  return [...urgent, ...wanted.far.flatMap(entryOf(false)).slice(0, MAX_PREPARED)];
}
