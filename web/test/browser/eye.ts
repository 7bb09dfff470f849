/** What the eye sees, from the frames that a page draws. `docs/dev/measuring.md` defines the terms. */

import type { Page } from "playwright-core";
import type { Level, Take } from "../../src/media";
import { coverage, type Fov, type Gaze } from "../../src/sphere";

/** One redraw of the canvas. */
export interface Drawn {
  readonly atMs: number;
  readonly frame: number;
  readonly gaze: Gaze;
  readonly fov: Fov;
  readonly levels: readonly (readonly [tile: number, level: Level])[];
}

declare global {
  /** The redraws that have not been collected. */
  var drawn: Drawn[];
}

/** Has a page note its redraws. */
export function startRecording(page: Page): Promise<void> {
  return page.evaluate(() => {
    globalThis.drawn = [];
    viewer.on("draw", ({ frame }) => {
      const { gaze, fov } = viewer.eye;
      drawn.push({
        atMs: performance.now(),
        frame,
        gaze,
        fov,
        levels: [...viewer.levels],
      });
    });
  });
}

/** The redraws since the last call. */
export const collect = (page: Page) => page.evaluate(() => drawn.splice(0));

/** Frames a second, stall, and the shares of the view at the base and at each level. */
export function eyeOf({ layout, fps }: Take, draws: readonly Drawn[]) {
  const spanMs = (draws.at(-1)?.atMs ?? 0) - (draws[0]?.atMs ?? 0);
  const shownMs = draws
    .filter((it, index) => it.frame !== draws[index - 1]?.frame)
    .map((it) => it.atMs);
  const gapsMs = shownMs.slice(1).map((atMs, index) => atMs - Number(shownMs[index]));
  const stallMs = gapsMs.reduce((sum, gapMs) => sum + Math.max(gapMs - 1500 / fps, 0), 0);
  const shares = [0, 0, 0, 0];
  for (const [index, now] of draws.entries()) {
    const levels = new Map(now.levels);
    const stoodMs = (draws[index + 1] ?? now).atMs - now.atMs;
    for (const [tile, share] of coverage(layout, now.gaze, now.fov)) {
      const level = levels.get(tile) ?? -1;
      shares[level + 1] = Number(shares[level + 1]) + (share * stoodMs) / spanMs;
    }
  }
  return {
    fps: (gapsMs.length * 1000) / spanMs,
    stallMsPerMin: (stallMs * 60_000) / spanMs,
    shares,
  };
}

export function quantile(values: readonly number[], share: number): number {
  return Number(values.toSorted((a, b) => a - b)[Math.ceil(share * values.length) - 1]);
}

export const percent = (share: number, digits = 0) => `${(100 * share).toFixed(digits)}%`;
export const inMs = (spanMs: number) =>
  Number.isFinite(spanMs) ? `${spanMs.toFixed(0)} ms` : "never";

/** Prints a row of a Markdown table. */
export const row = (...cells: string[]) => console.log(`| ${cells.join(" | ")} |`);

export function header(...cells: string[]): void {
  row(...cells);
  row(...cells.map(() => "---"));
}
