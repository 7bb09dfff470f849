/** Which tiles to decode. Those that a relay sends further ahead wait, compressed. */

import type { Viewport } from "../messages";
import { coverage, type Fov, type Gaze, gaze, type Layout, wrapDeg } from "../sphere";

/** Tiles this far beyond the screen are decoded too: a head turns before the next picture. */
const MARGIN_DEG = 5;
/** So are those where the head will be after this long, which is time to decode a chain. */
const LEAD_MS = 100;

/** The tiles in sight, the largest first, and then those that are about to be. */
export function wantedTiles(
  layout: Layout,
  now: Viewport,
  before: Gaze,
  sinceMs: number,
): Set<number> {
  const steps = LEAD_MS / Math.max(sinceMs, LEAD_MS / 4);
  const ahead = gaze(
    now.gaze.yawDeg + wrapDeg(now.gaze.yawDeg - before.yawDeg) * steps,
    now.gaze.pitchDeg + (now.gaze.pitchDeg - before.pitchDeg) * steps,
  );
  const wider: Fov = [now.fov[0] + 2 * MARGIN_DEG, now.fov[1] + 2 * MARGIN_DEG];
  const tiles = (along: Gaze, fov: Fov) => coverage(layout, along, fov).keys();
  return new Set([...tiles(now.gaze, now.fov), ...tiles(ahead, wider), ...tiles(now.gaze, wider)]);
}
