import { expect, test } from "vitest";
import { RenderQueue } from "../src/draw/queue";

const FRAME_MS = 40;
const REDRAW_MS = 10;

/** For each of 300 frames, how long after it was due it is drawn, given how long it takes to decode. */
function delays(maxHoldMs: number, tookMs: (frame: number) => number): number[] {
  const queue = new RenderQueue(maxHoldMs);
  const drawn = [];
  for (let [nowMs, frame] = [0, 0]; drawn.length < 300; nowMs++) {
    if (nowMs >= frame * FRAME_MS + tookMs(frame))
      queue.push({ frame, dueMs: frame++ * FRAME_MS }, nowMs);
    if (nowMs % REDRAW_MS === 0) drawn.push(...queue.take(nowMs).map(({ dueMs }) => nowMs - dueMs));
  }
  return drawn;
}

test("pictures that take unevenly long to decode are drawn evenly", () => {
  const uneven = (frame: number) => (frame % 5 ? 4 : 18);
  expect(new Set(delays(20, uneven))).toEqual(new Set([20]));
  expect(new Set(delays(0, uneven))).toEqual(new Set([10, 20]));
});

test("pictures that are decoded about when the screen redraws do not by turns catch and miss it", () => {
  const lags = delays(20, (frame) => (frame % 20 ? 9 : 10.5));
  expect(new Set(lags)).toEqual(new Set([20]));
});

test("one slow picture adds little delay, and that is given back", () => {
  const drawn = delays(20, (frame) => (frame === 10 ? 38 : 4));
  expect([drawn[9], drawn[11], drawn[299]]).toEqual([10, 30, 10]);
});
