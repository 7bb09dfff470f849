/** Which tiles to decode. Those that a relay sends further ahead wait, compressed. */

import type { Viewport } from "../messages";
import { cachedCoverage, type Fov, gaze, type Layout, wrapDeg } from "../sphere";

/** Tiles this far beyond the screen are decoded too: a head turns before the next picture. */
const MARGIN_DEG = 5;
/** Tiles where the head will be after this long are decoded too: it is the time to decode a chain. */
const LEAD_MS = 100;

/** A tile with less of the view than this counts as beside it, as it does for a relay. */
const SLIVER = 0.02;

/** The tiles worth decoding, each list with the largest first. */
export interface Wanted {
  readonly inView: readonly number[];
  /** The tiles that are about to come into view. */
  readonly near: readonly number[];
}

/** Makes a function that is called for each picture. */
export function tileChooser(layout: Layout): (now: Viewport) => Wanted {
  const [inView, ahead, around] = [
    cachedCoverage(layout),
    cachedCoverage(layout),
    cachedCoverage(layout),
  ];
  let before = { gaze: gaze(0, 0), atMs: Number.NEGATIVE_INFINITY };
  return (now) => {
    const atMs = performance.now();
    const steps = LEAD_MS / Math.max(atMs - before.atMs, LEAD_MS / 4);
    const expected = gaze(
      now.gaze.yawDeg + wrapDeg(now.gaze.yawDeg - before.gaze.yawDeg) * steps,
      now.gaze.pitchDeg + (now.gaze.pitchDeg - before.gaze.pitchDeg) * steps,
    );
    before = { gaze: now.gaze, atMs };
    const wider: Fov = [now.fov[0] + 2 * MARGIN_DEG, now.fov[1] + 2 * MARGIN_DEG];
    const seen = [...inView(now.gaze, now.fov)].flatMap(([tile, share]) =>
      share > SLIVER ? [tile] : [],
    );
    const near = new Set([...ahead(expected, wider).keys(), ...around(now.gaze, wider).keys()]);
    return { inView: seen, near: [...near].filter((tile) => !seen.includes(tile)) };
  };
}
