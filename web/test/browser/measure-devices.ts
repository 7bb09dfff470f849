/**
 * Measures Chromium on one core, and on half of one: the level that it settles at by itself, beside
 * each level forced by hand. `make measure-devices` runs it. Arguments go to `publish`. Linux only.
 */

import { execFileSync } from "node:child_process";
import { availableParallelism } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { type Browser, chromium } from "playwright-core";
import type { Limits, Take } from "../../src/media";
import { keepUnits, LAPTOP, PHONE } from "./devices";
import {
  collect,
  eyeOf,
  header,
  inMs,
  percent,
  quantile,
  row,
  startRecording,
  turnByMouse,
  turnsOf,
} from "./eye";
import { chromiumOptions, launch, openPage, settled, startDemo } from "./harness";

const TURNS = Number(process.env.TURNS ?? 12);
const SHARES = (process.env.CORES ?? "1 0.5").split(" ").map(Number);
const CORE = process.env.CORE ?? `${availableParallelism() - 1}`;
/** Each window has two pixels for each of CSS. */
const WINDOWS = Object.entries({ phone: PHONE, laptop: LAPTOP }).filter(([name]) =>
  (process.env.WINDOWS ?? name).includes(name),
);
/** A window that claims this much detail is sent at most that level of the built-in scene at 8K. */
const FORCED_DETAIL = { low: 1, middle: 12, top: 0 };
const SETTLE_MS = 5000;
/** A share of a core is had by stopping the browser for the rest of each such period. */
const PERIOD_MS = 10;

/** Runs in the page. Without a GPU, drawing would take the whole core. */
function stubDrawing(): void {
  for (const name of ["drawElements", "texSubImage2D", "texImage2D"]) {
    Object.assign(WebGL2RenderingContext.prototype, { [name]: () => {} });
  }
  for (const side of ["width", "height"]) {
    Object.defineProperty(HTMLCanvasElement.prototype, side, { get: () => 1, set: () => {} });
  }
  // The buttons' frosted glass is drawn in software too.
  setInterval(
    () =>
      document.querySelector<HTMLElement>("panorelay-viewer")?.style.setProperty("opacity", "0"),
    100,
  );
}

/** Starts a Chromium that has a share of one core. */
async function launchSlow(share: number): Promise<{ browser: Browser; stop(): Promise<void> }> {
  const pin = (...args: string[]) =>
    execFileSync("taskset", ["-p", ...args, `${process.pid}`], { encoding: "utf8" });
  const mask = String(pin().match(/\S+$/m));
  pin("-c", CORE);
  const server = await chromium.launchServer(chromiumOptions()).finally(() => pin(mask));
  const group = -Number(server.process().pid);
  let isRunning = true;
  const ration = async () => {
    while (isRunning && share < 1) {
      process.kill(group, "SIGSTOP");
      await sleep(PERIOD_MS * (1 - share));
      process.kill(group, "SIGCONT");
      await sleep(PERIOD_MS * share);
    }
  };
  const rationed = ration();
  const stop = async () => {
    isRunning = false;
    await rationed;
    await server.close();
  };
  return { browser: await chromium.connect(server.wsEndpoint()), stop };
}

async function measure(
  browser: Browser,
  viewport: typeof PHONE,
  fixedLimits: Partial<Limits>,
  turns: number,
) {
  const page = await openPage(browser, link, {
    viewport,
    deviceScaleFactor: 2,
    prepare: stubDrawing,
  });
  await page.evaluate((fixedLimits) => void Object.assign(viewer, { fixedLimits }), fixedLimits);
  await page.waitForFunction(() => viewer.status === "live");
  await sleep(SETTLE_MS);
  await startRecording(page);
  await sleep(5000);
  const take = (await page.evaluate(() => viewer.take)) as Take;
  const first = await collect(page);
  for (let turn = 0; turn < turns; turn++) await turnByMouse(page, "drag");
  const dragged = await collect(page);
  await sleep(2000);
  const last = await collect(page);
  const [settling, rest] = [eyeOf(take, first), eyeOf(take, last)];
  // The highest level that nearly all of the view has in the end.
  const level =
    [2, 1].find((it) => rest.shares.slice(it + 1).reduce((sum, share) => sum + share) > 0.9) ?? 0;
  const draws = [...first, ...dragged, ...last];
  const sharpMs = turnsOf(take, draws, () => level);
  const { fps, longestGapMs, flickerPerMin } = eyeOf(take, draws);
  const { pixelRate } = await page.evaluate(() => viewer.limits);
  await page.close();
  return [
    rest.shares.map((share) => percent(share)).join(", "),
    `${settling.fps.toFixed(1)}, ${fps.toFixed(1)}`,
    inMs(longestGapMs),
    flickerPerMin.toFixed(1),
    `${sharpMs.filter((spanMs) => spanMs <= 150).length} of ${sharpMs.length}`,
    inMs(quantile(sharpMs, 0.5)),
    pixelRate ? `${(pixelRate / 1e6).toFixed(0)} Mpx/s` : "none",
  ];
}

/** What a resting window takes, in Mbit/s, on all cores. */
async function measureWindow(viewport: typeof PHONE): Promise<string> {
  const browser = await launch();
  const page = await openPage(browser, link, {
    viewport,
    prepare: `() => { (${keepUnits})(); (${stubDrawing})(); }`,
  });
  await settled(page);
  await sleep(3000);
  await page.evaluate(() => void units.splice(0));
  await sleep(8000);
  const bytes = await page.evaluate(() => units.reduce((sum, unit) => sum + unit.bytes, 0));
  await browser.close();
  return (bytes / 1e6).toFixed(1);
}

const { demo, link } = await startDemo(...process.argv.slice(2));
try {
  header(
    "Cores",
    "Window",
    "Level",
    "In the end: base, low, middle, top",
    "Frames/s: after 5 s, overall",
    "Longest gap",
    "Flicker",
    "Drags at that level in 150 ms",
    "Median",
    "Limit",
  );
  for (const share of SHARES) {
    const { browser, stop } = await launchSlow(share);
    try {
      for (const [name, viewport] of WINDOWS) {
        row(`${share}`, name, "by itself", ...(await measure(browser, viewport, {}, TURNS)));
        for (const [level, pixelsPerDeg] of process.env.FORCED === "no"
          ? []
          : Object.entries(FORCED_DETAIL)) {
          row(
            `${share}`,
            name,
            level,
            ...(await measure(browser, viewport, { pixelRate: 0, pixelsPerDeg }, TURNS / 3)),
          );
        }
      }
    } finally {
      await stop();
    }
  }
  const [small, laptop] = [
    await measureWindow({ width: 320, height: 180 }),
    await measureWindow(LAPTOP),
  ];
  console.log(`\nA window of 320x180 takes ${small} Mbit/s, and one of 1440x900 takes ${laptop}.`);
} finally {
  await demo.stop();
}
