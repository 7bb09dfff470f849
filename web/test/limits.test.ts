/** How a device's limits fall and rise, against a relay that sends the highest level that fits. */

import { expect, test } from "vitest";
import {
  afterLoad,
  afterRefusal,
  limitsOf,
  NO_DECODER_LIMIT,
  NO_SPEED_LIMIT,
  withWorking,
} from "../src/decode/limits";

/** A view's pixels a second at each level. */
const LEVELS = [60e6, 140e6, 220e6];

/** The level in each half second, on a device whose throughput depends on the time and the level. */
function levelsOver(
  spanS: number,
  throughputAt: (atS: number, level: number) => number,
  softMsAt = (_atS: number, _level: number) => 0,
): number[] {
  let limit = NO_SPEED_LIMIT;
  return Array.from({ length: 2 * spanS }, (_, step) => {
    const level = (limitsOf({ decoders: NO_DECODER_LIMIT, speed: limit }).levels || 3) - 1;
    const throughput = throughputAt(step / 2, level);
    limit = afterLoad(limit, {
      spanMs: 500,
      load: Number(LEVELS[level]) / throughput,
      softMs: softMsAt(step / 2, level),
    });
    return level;
  });
}

const changes = (levels: number[]) =>
  levels.filter((level, step) => step && level !== levels[step - 1]).length;

test("a slow device is at the highest level that fits within three seconds, and stays there", () => {
  for (const [throughput, level] of [
    [330e6, 2],
    [240e6, 1],
    [100e6, 0],
  ] as const) {
    expect(new Set(levelsOver(300, () => throughput).slice(6))).toEqual(new Set([level]));
  }
});

test("a moment of overload changes nothing", () => {
  expect(changes(levelsOver(30, (atS) => (atS % 3 === 0 ? 50e6 : 700e6)))).toBe(0);
});

test("a level that fits at rest, but not with turn after turn, is given up", () => {
  expect(levelsOver(10, (atS) => (atS % 1.5 === 0 ? 180e6 : 360e6)).at(-1)).toBeLessThan(2);
});

/** The levels of a device that is quick at rest, if a turn every 3 s takes so long at each level. */
const levelsWithTurns = (turnMs: number[], untilS = 300) =>
  levelsOver(
    300,
    () => 700e6,
    (atS, level) => (atS % 3 === 0 && atS < untilS ? Number(turnMs[level]) : 0),
  );

test("a device that is slow to enter the top level keeps to the middle one, however slow that is", () => {
  expect(new Set(levelsWithTurns([0, 100, 300]).slice(1))).toEqual(new Set([1]));
  expect(new Set(levelsWithTurns([100, 300, 500]).slice(1))).toEqual(new Set([1]));
  expect(new Set(levelsWithTurns([0, 30, 130]))).toEqual(new Set([2]));
});

test("such a device has the top level back once its view has rested for ten seconds", () => {
  const levels = levelsWithTurns([0, 100, 300], 31);
  expect([levels[2 * 39], levels[2 * 42]]).toEqual([1, 2]);
});

test("the level comes back within three seconds of the device", () => {
  const levels = levelsOver(20, (atS) => (atS < 10 ? 100e6 : 500e6));
  expect([levels[19], levels[26]]).toEqual([0, 2]);
});

test("a level that seems to fit and never does is tried ever more rarely", () => {
  const levels = levelsOver(600, (_, level) => (level === 0 ? 290e6 : 120e6));
  expect(changes(levels.slice(-600))).toBeLessThanOrEqual(10);
  expect(changes(levels.slice(-600))).toBeGreaterThan(0);
});

test("one more decoder is tried after a wait that grows with each refusal", () => {
  let limit = [11, 10, 8, 9].reduce((it, open) => afterRefusal(it, open, 0), NO_DECODER_LIMIT);
  const triedAtS = [];
  for (let atS = 0; atS < 1000; atS++) {
    limit = withWorking(limit, 8, atS * 1000);
    if (limit.most === 8) continue;
    triedAtS.push(atS);
    limit = afterRefusal(limit, 8, atS * 1000);
  }
  expect(triedAtS).toEqual([10, 40, 130, 400, 700]);
});
