import { expect } from "vitest";
import type { Shot } from "./probe";

/** Checks that no screen has a black region or two frames, and that frames only go forward. */
export function judgeShots(drawn: Shot[]): void {
  let newest = 0;
  for (const shot of drawn) {
    const context = JSON.stringify(shot);
    const numbers = new Set(shot.stamps.map((stamp) => stamp.frame));
    expect(shot.blackShare, `a black region in ${context}`).toBe(0);
    expect(
      shot.stamps.filter((stamp) => !stamp.legible),
      context,
    ).toEqual([]);
    expect(numbers.size, `two frames in ${context}`).toBeLessThanOrEqual(1);
    const [frame = newest] = numbers;
    expect(frame, `an older frame in ${context}`).toBeGreaterThanOrEqual(newest);
    newest = frame;
  }
}
