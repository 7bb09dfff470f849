/**
 * Measures turn-to-sharp and the freeze at a failover in Chromium, with decoding and drawing.
 * `make measure-browser` runs it; `docs/browser.md` explains it. Arguments go to `publish`.
 */

import type { Page } from "playwright-core";
import { launch, openPage, settled, startDemo } from "./harness";

const TURNS = Number(process.env.TURNS ?? 100);
const KILLS = Number(process.env.KILLS ?? 10);
const VIEWPORT = { width: 1280, height: 720 };
/** Each is Mbit/s, and milliseconds of round trip. */
const LINKS = (process.env.LINKS ?? "25/40 8/40 4/150")
  .split(" ")
  .map((link) => link.split("/").map(Number));

/** Runs in the page: rests, and turns 70 to 150 degrees in 240 ms along a minimum-jerk curve. */
async function snap(count: number) {
  const sharpMs: number[] = [];
  const frames = new Set<number>();
  viewer.on("turn", (turn) => sharpMs.push(Math.min(turn.sharpMs, 9999)));
  viewer.on("draw", ({ frame }) => frames.add(frame));
  const between = (low: number, high: number) => low + Math.random() * (high - low);
  const firstMs = performance.now();
  for (let turn = 0; turn < count; turn++) {
    const [{ gaze: from }, startMs] = [viewer.eye, performance.now()];
    const yawDeg = between(70, 150) * Math.sign(between(-1, 1));
    const pitchDeg = between(-20, 20) - from.pitchDeg;
    for (let t = 0; t < 1; ) {
      await new Promise(requestAnimationFrame);
      t = Math.min((performance.now() - startMs) / 240, 1);
      const done = t ** 3 * (10 - 15 * t + 6 * t * t);
      viewer.eye.gaze = from;
      viewer.eye.turn(yawDeg * done, pitchDeg * done);
    }
    await new Promise((resolve) =>
      setTimeout(resolve, turn + 1 < count ? between(900, 1700) : 2400),
    );
  }
  return { sharpMs, fps: (frames.size * 1000) / (performance.now() - firstMs) };
}

async function measureTurns(page: Page): Promise<string[]> {
  const { sharpMs, fps } = await page.evaluate(snap, TURNS);
  const within = (100 * sharpMs.filter((spanMs) => spanMs <= 150).length) / sharpMs.length;
  const spans = [0.5, 0.9, 1].map((share) => quantile(sharpMs, share));
  return [`${sharpMs.length}`, `${within.toFixed(0)}%`, ...spans, fps.toFixed(1)];
}

async function measureKills(page: Page): Promise<string[]> {
  const gapsMs = [];
  for (let kill = 0; kill < KILLS; kill++) {
    await settled(page);
    await page.getByRole("button", { name: "Kill my relay" }).click();
    const report = await page.getByText(/Longest gap/).textContent();
    gapsMs.push(Number(report?.match(/(\d+) ms/)?.[1]));
    // The dead relay must be back before the next dies: one failure at a time is the promise.
    await page.waitForTimeout(4000);
  }
  return [quantile(gapsMs, 0.5), quantile(gapsMs, 1)];
}

function quantile(valuesMs: number[], share: number): string {
  const sorted = valuesMs.toSorted((a, b) => a - b);
  return `${sorted[Math.ceil(share * sorted.length) - 1]?.toFixed(0)} ms`;
}

const row = (...cells: string[]) => console.log(`| ${cells.join(" | ")} |`);
const browser = await launch();
const { demo, link } = await startDemo(...process.argv.slice(2));
try {
  row("Link", "Turns", "Within 150 ms", "Median", "p90", "Worst", "Frames/s", "Freeze", "Worst");
  row(...Array(9).fill("---"));
  for (const [mbps, rttMs] of LINKS) {
    const page = await openPage(browser, link, { viewport: VIEWPORT });
    await page.evaluate(([mbps, rttMs]) => viewer.throttle(mbps, rttMs), [mbps, rttMs]);
    await settled(page);
    await page.waitForTimeout(5000);
    row(
      `${mbps} Mbit/s, ${rttMs} ms`,
      ...(await measureTurns(page)),
      ...(await measureKills(page)),
    );
    await page.close();
  }
} finally {
  await Promise.all([browser.close(), demo.stop()]);
}
