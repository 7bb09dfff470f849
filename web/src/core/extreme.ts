/** The least of the recent values of a series. */

import type { Micros } from "./unit";

/** Values this close in time are merged, which bounds the number of candidates. */
const SLOTS = 16;

/** The least value seen within a sliding window. */
export class RecentMin {
  /** Ascending in both time and value: each may yet become the least. */
  private candidates: { readonly at: Micros; readonly value: number }[] = [];

  constructor(private readonly window: Micros) {}

  push(now: Micros, value: number): void {
    const lower = this.candidates.filter((candidate) => candidate.value < value);
    const last = lower.at(-1);
    if (!last || now - last.at >= this.window / SLOTS) lower.push({ at: now, value });
    this.candidates = lower.filter(({ at }) => now - at <= this.window);
  }

  /** The least as of the last push. */
  get(): number | undefined {
    return this.candidates[0]?.value;
  }
}
