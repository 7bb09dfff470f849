/** Which tiles to decode. Those that a relay sends further ahead wait, compressed. */

import {
  angleDeg,
  axesOf,
  cachedCoverage,
  directionOf,
  dot,
  type Fov,
  type Gaze,
  gaze,
  type Layout,
  type Viewport,
  wrapDeg,
} from "../sphere";
import { FOCUS_RADIUS_DEG } from "../turns";

/** Tiles this far beyond the screen are decoded too: a head turns before the next picture. */
const MARGIN_DEG = 5;
/** Tiles where the head will be after this long are decoded too: it is the time to decode a chain. */
const LEAD_MS = 100;
/** They are at most this far ahead: a fast drag stops dead, and the chains beyond were for nothing. */
const MAX_LEAD_DEG = 20;

/** A tile with less of the view than this counts as beside it, as it does for a relay. */
const SLIVER = 0.02;

/** The tiles worth decoding, each list with the most needed first. */
export interface Wanted {
  readonly inView: readonly number[];
  /** The tiles that are barely in view, or about to come into it. */
  readonly near: readonly number[];
  /** All others, by their distance from where the head is turning. */
  readonly far: readonly number[];
}

/** Where a view is going. */
export interface Course {
  readonly expected: Gaze;
  /** Whether it is so fast that a sudden stop would leave it far from there. */
  readonly isRushing: boolean;
}

/** Makes a function that is given each sample of a gaze, or the last one again. */
export function courseFollower(): (now: Gaze, atMs: number) => Course {
  let before = { gaze: gaze(0, 0), atMs: Number.NEGATIVE_INFINITY };
  let course: Course = { expected: before.gaze, isRushing: false };
  return (now, atMs) => {
    if (atMs <= before.atMs) return course;
    const stepsInLead = LEAD_MS / (atMs - before.atMs);
    const steps = Math.min(stepsInLead, MAX_LEAD_DEG / angleDeg(before.gaze, now));
    const expected = gaze(
      now.yawDeg + wrapDeg(now.yawDeg - before.gaze.yawDeg) * steps,
      now.pitchDeg + (now.pitchDeg - before.gaze.pitchDeg) * steps,
    );
    before = { gaze: now, atMs };
    course = { expected, isRushing: steps < stepsInLead };
    return course;
  };
}

/** Makes a function that is called for each picture. */
export function tileChooser(layout: Layout): (now: Viewport & Course) => Wanted {
  const [view, ahead, around, focus] = [
    cachedCoverage(layout),
    cachedCoverage(layout),
    cachedCoverage(layout),
    cachedCoverage(layout, FOCUS_RADIUS_DEG),
  ];
  const middles = layout.tiles.map(([left, top, width, height]) =>
    directionOf(layout.projection, [left + width / 2, top + height / 2]),
  );
  return ({ expected, ...now }) => {
    const shares = view(now.gaze, now.fov);
    const shareOf = (tile: number) => shares.get(tile) ?? 0;
    const wider: Fov = [now.fov[0] + 2 * MARGIN_DEG, now.fov[1] + 2 * MARGIN_DEG];
    const lists = [
      focus(expected, now.fov),
      shares,
      ahead(expected, wider),
      around(now.gaze, wider),
    ];
    const tiles = [...new Set(lists.flatMap((list) => [...list.keys()]))];
    const [, , forward] = axesOf(expected);
    const nearness = (tile: number) => dot(middles[tile] ?? forward, forward);
    const far = [...middles.keys()].filter((tile) => !tiles.includes(tile));
    return {
      inView: tiles.filter((tile) => shareOf(tile) > SLIVER),
      near: tiles.filter((tile) => shareOf(tile) <= SLIVER),
      far: far.sort((a, b) => nearness(b) - nearness(a)),
    };
  };
}
