/** What a page gives the player, as it reaches the worker. */

import { expect, test, vi } from "vitest";
import { cleanInvitation } from "../src/clean";

test("a budget reaches the worker, and one that is no number is named and ignored", () => {
  const complaint = vi.spyOn(console, "error").mockImplementation(() => {});
  const relay = new URL("https://relay.example.com");
  const budgetOf = (maxMbps: number) =>
    cleanInvitation({ relay: relay.href, call: "hall", maxMbps }, relay).maxMbps;
  expect([budgetOf(2.5), budgetOf(Number.NaN)]).toEqual([2.5, undefined]);
  expect(complaint).toHaveBeenCalledOnce();
});
