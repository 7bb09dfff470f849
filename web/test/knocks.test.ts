import { expect, test } from "vitest";
import { hasShifted, inOrderOfArrival } from "../src/ui/people";

const rows = (...ids: number[]) => ids.map((id) => ({ id }));

test("a new knock moves no row, and one that is answered counts as a move", () => {
  const before = rows(7, 3);
  const now = inOrderOfArrival(before, rows(1, 3, 7));
  expect(now).toEqual(rows(7, 3, 1));
  expect([hasShifted(before, now), hasShifted(now, rows(3, 1))]).toEqual([false, true]);
});
