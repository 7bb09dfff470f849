/** Turn-to-sharp and what the eye sees, on cases worked out by hand. */

import { expect, test } from "vitest";
import type { Level } from "../src/media";
import { clamp, gaze } from "../src/sphere";
import { TurnMeter } from "../src/turns";
import { type Drawn, eyeOf, owedBy, turnsOf } from "./browser/eye";
import { TAKE } from "./take";

type LevelAt = (atMs: number) => Level | undefined;

/** The head turns 90 degrees from 100 to 300 ms, so over 50 ms it is slow from 340 ms. */
function drawsOf(levelAt: LevelAt, linkRate = 0): Drawn[] {
  return Array.from({ length: 301 }, (_, step) => {
    const [atMs, level] = [step * 10, levelAt(step * 10)];
    const levels =
      level === undefined ? [] : [...Array(32).keys()].map((tile) => [tile, level] as const);
    const along = gaze(clamp((atMs - 100) * 0.45, 0, 90), 0);
    return { atMs, frame: Math.floor(atMs / 40), linkRate, gaze: along, fov: [90, 90], levels };
  });
}

const turnWith = (linkMbps: number, levelAt: LevelAt) =>
  turnsOf(TAKE, drawsOf(levelAt), owedBy(TAKE, drawsOf(levelAt, linkMbps * 1e6)));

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

test.each([
  [0, 60],
  [1, 160],
  [2, Number.POSITIVE_INFINITY],
] as const)(
  "the player times a turn until it is as sharp as before: from level %i, %d ms",
  (before, sharpMs) => {
    const meter = new TurnMeter(TAKE);
    const draws = drawsOf((atMs) =>
      atMs < 200 ? before : atMs < 400 ? undefined : atMs < 500 ? 0 : 1,
    );
    expect(draws.flatMap((it) => meter.note({ ...it, levels: new Map(it.levels) }))).toEqual([
      sharpMs,
    ]);
  },
);

test("a fall counts as flicker only while the head is still, and a gap as stall beyond 1.5 frames", () => {
  const draws = drawsOf((atMs) => (atMs === 400 || atMs === 2000 ? undefined : 2));
  const eye = eyeOf(
    TAKE,
    draws.filter(({ atMs }) => atMs < 1000 || atMs >= 1160),
  );
  // Still until 110 ms, and from 780. The frame of 960 ms stands for 200.
  expect(eye.flickerPerMin).toBeCloseTo(60 / 2.34, 0);
  expect([eye.longestGapMs, eye.stallMsPerMin]).toEqual([200, 150 * 20]);
  expect(eye.shares[0]).toBeCloseTo(20 / 3000, 4);
});
