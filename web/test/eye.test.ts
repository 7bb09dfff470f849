import { expect, test } from "vitest";
import { Eye } from "../src/input/eye";

test("a moving gaze bears the time of its input, and one at rest the present", () => {
  const eye = new Eye();
  eye.turn(5, 0, 1000);
  expect([1003, 1020, 1100].map((nowMs) => eye.sampledMs(nowMs))).toEqual([1000, 1000, 1100]);
});

test("a fling ends where it said that it would, at any rate of redraws", () => {
  for (const spanS of [1 / 120, 1 / 15]) {
    const eye = new Eye();
    eye.spin = [400, -100];
    const { stop } = eye;
    while (eye.spin[0] !== 0) eye.glide(spanS);
    expect(eye.gaze.yawDeg).toBeCloseTo(Number(stop?.gaze.yawDeg), 0);
    expect(eye.gaze.pitchDeg).toBeCloseTo(Number(stop?.gaze.pitchDeg), 0);
    expect(eye.stop).toBeUndefined();
  }
});
