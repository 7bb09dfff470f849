/** What the eye sees, from the frames that a page draws. `docs/dev/measuring.md` defines the terms. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Level, Take } from "../../src/media";
import { angleDeg, coverage, degrees, type Fov, type Gaze } from "../../src/sphere";
import { FOCUS_RADIUS_DEG, type Owed, TurnMeter } from "../../src/turns";

/** One redraw of the canvas. */
export interface Drawn {
  readonly atMs: number;
  readonly frame: number;
  /** The throttle's rate, in bits a second. */
  readonly linkRate: number;
  readonly gaze: Gaze;
  readonly fov: Fov;
  readonly levels: readonly (readonly [tile: number, level: Level])[];
}

declare global {
  /** The redraws that have not been collected. */
  var drawn: Drawn[];
  /** The rate that {@link throttle} last set. */
  var linkRate: number | undefined;
}

/** A picture that has stood for a frame interval and this long is frozen, and so not sharp. */
const FROZEN_MS = 150;
/** A head is still if it has stayed within this angle for this long. */
const STILL = { withinDeg: 5, forMs: 500 };

/** Has a page note its redraws. */
export function startRecording(page: Page): Promise<void> {
  return page.evaluate(() => {
    globalThis.drawn = [];
    viewer.on("draw", ({ frame }) => {
      const { gaze, fov } = viewer.eye;
      const linkRate = globalThis.linkRate ?? 0;
      drawn.push({
        atMs: performance.now(),
        frame,
        linkRate,
        gaze,
        fov,
        levels: [...viewer.levels],
      });
    });
  });
}

/** Plays a link whose rate steps to a uniform draw from a range, every 2 to 5 s. */
export function throttle(page: Page, leastMbps: number, mostMbps: number, rttMs: number) {
  const play = (link: { leastMbps: number; mostMbps: number; rttMs: number }) => {
    const step = () => {
      const mbps = link.leastMbps + Math.random() * (link.mostMbps - link.leastMbps);
      viewer.throttle(mbps, link.rttMs);
      globalThis.linkRate = mbps * 1e6;
      setTimeout(step, 2000 + Math.random() * 3000);
    };
    step();
  };
  return page.evaluate(play, { leastMbps, mostMbps, rttMs });
}

const between = (draws: readonly Drawn[], fromMs: number, toMs: number) =>
  draws.filter(({ atMs }) => atMs >= fromMs && atMs <= toMs);

/** The redraws since the last call. */
export const collect = (page: Page) => page.evaluate(() => drawn.splice(0));

/**
 * Turns the view by the mouse, at one speed for 240 ms, to a pitch within 20 degrees of the horizon,
 * and rests for 0.9 to 1.7 s. A drag then stops dead, and a fling lets go and glides.
 */
export async function turnByMouse(page: Page, way: "drag" | "fling"): Promise<void> {
  const uniform = (low: number, high: number) => low + Math.random() * (high - low);
  const { width = 0, height = 0 } = page.viewportSize() ?? {};
  const { gaze, fov } = await page.evaluate(() => ({ gaze: viewer.eye.gaze, fov: viewer.eye.fov }));
  const pixelDeg = degrees(2 * Math.tan((fov[0] * Math.PI) / 360)) / width;
  // A fling's glide goes about as far again.
  const share = way === "fling" ? 0.5 : 1;
  const across =
    Math.min(uniform(70, 110) / pixelDeg, 0.95 * width) * share * Math.sign(uniform(-1, 1));
  const down = ((uniform(-20, 20) - gaze.pitchDeg) / pixelDeg) * share;
  const moveTo = (done: number) =>
    page.mouse.move(width / 2 + across * (done - 0.5), height / 2 + down * (done - 0.5));
  await moveTo(0);
  await page.mouse.down();
  for (let [done, startMs] = [0, performance.now()]; done < 1; ) {
    done = Math.min((performance.now() - startMs) / 240, 1);
    await Promise.all([moveTo(done), sleep(8)]);
  }
  if (way === "drag") await sleep(200);
  await page.mouse.up();
  await sleep(uniform(900, 1700));
}

/** The level that a link owes: the highest at which the base and the focus's tiles fit. */
export function owedBy({ layout, baseRate, levelRates }: Take, draws: readonly Drawn[]): Owed {
  const tilesAt = (yawDeg: number) =>
    coverage(layout, { yawDeg, pitchDeg: 0 }, [90, 90], FOCUS_RADIUS_DEG).size;
  const horizonTiles = Math.max(...Array.from({ length: 24 }, (_, step) => tilesAt(step * 4)));
  return (focusTiles, atMs) => {
    const linkRate = Math.min(...between(draws, atMs - 1000, atMs + 500).map((it) => it.linkRate));
    const fits = (rate: number, tiles: number, share: number) =>
      baseRate + (rate * tiles) / layout.tiles.length <= share * linkRate;
    const isOwed = (rate: number) => fits(rate, horizonTiles, 0.7) && fits(rate, focusTiles, 0.9);
    return Math.max(0, levelRates.findLastIndex(isOwed));
  };
}

/** Whether a tile that has fallen to `level` did so because the link had, and then stayed down. */
function isExcused(draws: readonly Drawn[], now: Drawn, tile: number, level: number): boolean {
  const highest = Math.max(...between(draws, now.atMs - 1500, now.atMs).map((it) => it.linkRate));
  const hasRisen = (it: Drawn) => (new Map(it.levels).get(tile) ?? -1) > level;
  return now.linkRate < 0.9 * highest && !between(draws, now.atMs, now.atMs + 1000).some(hasRisen);
}

/** Each turn's time to sharp in milliseconds, which is infinite if it never was. */
export function turnsOf(take: Take, draws: readonly Drawn[], owed: Owed): number[] {
  const meter = new TurnMeter(take, owed);
  let shown = { frame: -1, atMs: 0 };
  return draws.flatMap(({ atMs, frame, gaze, fov, levels }) => {
    const wasFrozen = atMs - shown.atMs > 1000 / take.fps + FROZEN_MS;
    if (frame !== shown.frame) shown = { frame, atMs };
    return meter.note({ atMs, gaze, fov, levels: new Map(wasFrozen ? [] : levels) });
  });
}

/** Frames a second, stall, flicker, and the shares of the view at the base and at each level. */
export function eyeOf({ layout, fps }: Take, draws: readonly Drawn[]) {
  const spanMs = (draws.at(-1)?.atMs ?? 0) - (draws[0]?.atMs ?? 0);
  const shownMs = draws
    .filter((it, index) => it.frame !== draws[index - 1]?.frame)
    .map((it) => it.atMs);
  const gapsMs = shownMs.slice(1).map((atMs, index) => atMs - Number(shownMs[index]));
  const stallMs = gapsMs.reduce((sum, gapMs) => sum + Math.max(gapMs - 1500 / fps, 0), 0);
  const shares = [0, 0, 0, 0];
  let [stillMs, falls] = [0, 0];
  for (const [index, now] of draws.entries()) {
    const before = draws[index - 1] ?? now;
    const lately = draws
      .slice(Math.max(index - 60, 0), index)
      .filter((it) => it.atMs > now.atMs - STILL.forMs);
    const isStill = lately.every((it) => angleDeg(it.gaze, now.gaze) <= STILL.withinDeg);
    const [levels, earlier] = [new Map(now.levels), new Map(before.levels)];
    const stoodMs = (draws[index + 1] ?? now).atMs - now.atMs;
    for (const [tile, share] of coverage(layout, now.gaze, now.fov)) {
      const level = levels.get(tile) ?? -1;
      shares[level + 1] = Number(shares[level + 1]) + (share * stoodMs) / spanMs;
      const hasFallen = isStill && level < (earlier.get(tile) ?? -1);
      if (hasFallen && !isExcused(draws, now, tile, level)) falls += share;
    }
    if (isStill) stillMs += stoodMs;
  }
  return {
    fps: (gapsMs.length * 1000) / spanMs,
    longestGapMs: Math.max(...gapsMs),
    stallMsPerMin: (stallMs * 60_000) / spanMs,
    flickerPerMin: (falls * 60_000) / stillMs,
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
