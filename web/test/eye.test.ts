import { expect, test } from "vitest";
import { Eye } from "../src/input/eye";

test("a moving gaze bears the time of its input, and one at rest the present", () => {
  const eye = new Eye();
  eye.turn(5, 0, 1000);
  expect([1003, 1020, 1100].map((nowMs) => eye.sampledMs(nowMs))).toEqual([1000, 1000, 1100]);
});
