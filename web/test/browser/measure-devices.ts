/**
 * Measures Chromium on one core, and on half of one: the level that it settles at by itself, beside
 * each level forced by hand. `make measure-devices` runs it. Arguments go to `publish`. Linux only,
 * and as root for less than a whole core.
 */

import assert from "node:assert";
import { execFileSync, spawn } from "node:child_process";
import { availableParallelism } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { type Browser, chromium } from "playwright-core";
import type { Limits, Take } from "../../src/media";
import { LAPTOP, PHONE } from "./devices";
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
import { chromiumOptions, openPage, startDemo } from "./harness";

const TURNS = Number(process.env.TURNS ?? 30);
/** Drags for each level that is forced. */
const FORCED_TURNS = Number(process.env.FORCED_TURNS ?? 8);
const SHARES = (process.env.CORES ?? "1 0.5").split(" ").map(Number);
/** Each browser has one of these to itself. The other cores are for the relays and the mouse. */
const CORES = Array.from(
  { length: Math.ceil(availableParallelism() / 4) },
  (_, index) => 4 * index,
);
/** Each window has two pixels for each of CSS. */
const WINDOWS = Object.entries({ phone: PHONE, laptop: LAPTOP }).filter(([name]) =>
  (process.env.WINDOWS ?? name).includes(name),
);
/**
 * A window that claims this much detail is sent that level of the built-in scene at 8K. For the middle
 * level it also gets some tiles at the top one, mostly where the two are of one size.
 */
const FORCED_DETAIL = [1, 12, 0];
const LEVELS = ["low", "middle", "top"];
/** A device keeps up if it draws this many frames a second, and no picture stands for longer. */
const SMOOTH = { fps: 27, gapMs: 200 };
const SETTLE_MS = 5000;
/** A share of a core is had by keeping it busy for the rest of each such period. */
const PERIOD_MS = 4;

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

/** Runs in a process of its own, for as long as its parent does. */
function occupy(busyMs: number, periodMs: number): void {
  const [parent, never] = [process.ppid, new Int32Array(new SharedArrayBuffer(4))];
  while (process.ppid === parent) {
    const startMs = performance.now();
    while (performance.now() - startMs < busyMs);
    Atomics.wait(never, 0, 0, periodMs - busyMs);
  }
}

/** Starts a Chromium that has a share of one core. */
async function launchSlow(share: number, core: number) {
  const pin = (...args: string[]) =>
    execFileSync("taskset", ["-p", ...args, `${process.pid}`], { encoding: "utf8" });
  const mask = String(pin().match(/\S+$/m));
  pin("-c", `${core}`);
  const server = await chromium.launchServer(chromiumOptions()).finally(() => pin(mask));
  // Stopping the browser by signals would wake each of its threads twice in every period.
  const script = `(${occupy})(${PERIOD_MS * (1 - share)}, ${PERIOD_MS})`;
  const command = ["--fifo", "1", "taskset", "-c", `${core}`, process.execPath, "-e", script];
  const rival = share < 1 ? spawn("chrt", command, { stdio: "inherit" }) : undefined;
  rival?.on("exit", (code) => code && assert.fail("a share of a core takes real-time priority"));
  const stop = async () => {
    rival?.kill();
    await server.close();
  };
  return { browser: await chromium.connect(server.wsEndpoint()), stop };
}

/** Watches for a while, drags, and watches again. */
async function record(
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
  await sleep(3000);
  const take = (await page.evaluate(() => viewer.take)) as Take;
  const settledMs = await page.evaluate(() => performance.now());
  for (let turn = 0; turn < turns; turn++) await turnByMouse(page, "drag");
  await sleep(1000);
  const draws = await collect(page);
  const { pixelRate } = await page.evaluate(() => viewer.limits);
  await page.close();
  const settling = eyeOf(
    take,
    draws.filter(({ atMs }) => atMs < settledMs),
  );
  const eye = eyeOf(take, draws);
  const isSmooth =
    Math.min(settling.fps, eye.fps) >= SMOOTH.fps && eye.longestGapMs <= SMOOTH.gapMs;
  return { take, draws, pixelRate, settling, eye, isSmooth };
}

/** A recording's cells in the table. Its drags are timed until the focus has `level`. */
function cellsOf(recording: Awaited<ReturnType<typeof record>>, level: number): string[] {
  const { take, draws, pixelRate, settling, eye } = recording;
  const sharpMs = turnsOf(take, draws, () => level);
  const inTime = sharpMs.filter((spanMs) => spanMs <= 150).length;
  return [
    eye.shares.map((share) => percent(share)).join(", "),
    `${settling.fps.toFixed(1)}, ${eye.fps.toFixed(1)}`,
    inMs(eye.longestGapMs),
    eye.flickerPerMin.toFixed(1),
    `${inTime} of ${sharpMs.length} ${LEVELS[level]}`,
    inMs(quantile(sharpMs, 0.5)),
    pixelRate ? `${(pixelRate / 1e6).toFixed(0)} Mpx/s` : "none",
  ];
}

/** Forces each level until one is not smooth, and holds the viewer by itself to the best that was. */
async function measure(browser: Browser, viewport: typeof PHONE, ...labels: string[]) {
  const rows = [];
  let best = 0;
  for (const [level, pixelsPerDeg] of FORCED_TURNS > 0 ? FORCED_DETAIL.entries() : []) {
    const forced = await record(browser, viewport, { pixelRate: 0, pixelsPerDeg }, FORCED_TURNS);
    rows.push([...labels, `${LEVELS[level]}`, ...cellsOf(forced, level)]);
    if (!forced.isSmooth) break;
    best = level;
  }
  const own = await record(browser, viewport, {}, TURNS);
  const usual = own.eye.shares.indexOf(Math.max(...own.eye.shares)) - 1;
  rows.push([...labels, "by itself", ...cellsOf(own, best)]);
  if (usual >= 0 && usual < best) rows.push([...labels, "the same run", ...cellsOf(own, usual)]);
  return rows;
}

const { demo, link } = await startDemo(...process.argv.slice(2));
try {
  header(
    "Cores",
    "Window",
    "Level",
    "Base, low, middle, top",
    "Frames/s: after 5 s, overall",
    "Longest gap",
    "Flicker",
    "Drags in 150 ms",
    "Median",
    "Limit",
  );
  const devices = SHARES.flatMap((share) => WINDOWS.map((window) => ({ share, window })));
  while (devices.length > 0) {
    const running = [];
    try {
      for (const [index, { share, window }] of devices.splice(0, CORES.length).entries()) {
        running.push({ share, window, ...(await launchSlow(share, Number(CORES[index]))) });
      }
      const tables = running.map(({ browser, share, window: [name, viewport] }) =>
        measure(browser, viewport, `${share}`, name),
      );
      for (const cells of (await Promise.all(tables)).flat()) row(...cells);
    } finally {
      await Promise.all(running.map(({ stop }) => stop()));
    }
  }
} finally {
  await demo.stop();
}
