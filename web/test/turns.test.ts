/** Turn-to-sharp, on cases worked out by hand. */

import { expect, test } from "vitest";
import type { Level } from "../src/media";
import { clamp, gaze } from "../src/sphere";
import { TurnMeter } from "../src/turns";
import { TAKE } from "./take";

/** The head turns 90 degrees from 100 to 300 ms, so over 50 ms it is slow from 340 ms. */
function turnWith(linkMbps: number, levelAt: (atMs: number) => Level | undefined): number[] {
  const meter = new TurnMeter(TAKE);
  return Array.from({ length: 300 }, (_, step) => step * 10).flatMap((atMs) => {
    const level = levelAt(atMs);
    const tiles = level === undefined ? [] : [...Array(32).keys()];
    const levels = new Map(tiles.map((tile) => [tile, level as Level]));
    const along = gaze(clamp((atMs - 100) * 0.45, 0, 90), 0);
    return meter.note({ atMs, gaze: along, fov: [90, 90], levels, linkRate: linkMbps * 1e6 });
  });
}

test("the clock runs from when the head slows until the owed level shows", () => {
  const rising = (atMs: number) => (atMs < 400 ? undefined : atMs < 500 ? 1 : 2);
  expect(turnWith(18, rising)).toEqual([160]);
  expect(turnWith(17, rising)).toEqual([60]);
  expect(turnWith(18, () => 2)).toEqual([0]);
});

test("sharpness that does not last does not count, and the base is never sharp", () => {
  expect(turnWith(25, (atMs) => (atMs === 600 ? undefined : 2))).toEqual([270]);
  expect(turnWith(1, () => undefined)).toEqual([Number.POSITIVE_INFINITY]);
});
