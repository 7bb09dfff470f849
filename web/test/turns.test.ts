/** Turn-to-sharp and what the eye sees, on cases worked out by hand. */

import { expect, test } from "vitest";
import type { Level } from "../src/media";
import { clamp, gaze } from "../src/sphere";
import { TurnMeter } from "../src/turns";
import { type Drawn, eyeOf } from "./browser/eye";
import { TAKE } from "./take";

type LevelAt = (atMs: number) => Level | undefined;

/** The head turns 90 degrees from 100 to 300 ms, so over 50 ms it is slow from 340 ms. */
function drawsOf(levelAt: LevelAt): Drawn[] {
  return Array.from({ length: 301 }, (_, step) => {
    const [atMs, level] = [step * 10, levelAt(step * 10)];
    const levels =
      level === undefined ? [] : [...Array(32).keys()].map((tile) => [tile, level] as const);
    const along = gaze(clamp((atMs - 100) * 0.45, 0, 90), 0);
    return { atMs, frame: Math.floor(atMs / 40), gaze: along, fov: [90, 90], levels };
  });
}

function turnsOf(levelAt: LevelAt): number[] {
  const meter = new TurnMeter(TAKE);
  return drawsOf(levelAt).flatMap((it) => meter.note({ ...it, levels: new Map(it.levels) }));
}

test("sharpness that does not last does not count, and the base is never sharp", () => {
  expect(turnsOf((atMs) => (atMs === 600 ? undefined : 2))).toEqual([270]);
  expect(turnsOf(() => undefined)).toEqual([Number.POSITIVE_INFINITY]);
});

test.each([
  [0, 60],
  [1, 160],
  [2, Number.POSITIVE_INFINITY],
] as const)(
  "the player times a turn until it is as sharp as before: from level %i, %d ms",
  (before, sharpMs) => {
    const levelAt: LevelAt = (atMs) =>
      atMs < 200 ? before : atMs < 400 ? undefined : atMs < 500 ? 0 : 1;
    expect(turnsOf(levelAt)).toEqual([sharpMs]);
  },
);

test("a gap counts as stall beyond 1.5 frames", () => {
  const draws = drawsOf((atMs) => (atMs === 400 || atMs === 2000 ? undefined : 2));
  const eye = eyeOf(
    TAKE,
    draws.filter(({ atMs }) => atMs < 1000 || atMs >= 1160),
  );
  // The frame of 960 ms stands for 200.
  expect(eye.stallMsPerMin).toBe(150 * 20);
  expect(eye.shares[0]).toBeCloseTo(20 / 3000, 4);
});
