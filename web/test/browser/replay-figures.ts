/**
 * Measures seeks and turns in the recording at `RECORDING`, and the same turns in the live call at
 * `LIVE`. Both are links. `docs/dev/replay.md` explains it.
 */

import type { Page } from "playwright-core";
import type { Replay } from "../../src";
import type { Level, Take } from "../../src/media";
import { cachedCoverage, type Gaze } from "../../src/sphere";
import { FOCUS_RADIUS_DEG } from "../../src/turns";
import { launch, openPage } from "./harness";

const {
  RECORDING,
  LIVE,
  MBPS = "12",
  ROUND_TRIP_MS = "40",
  SEEKS = "40",
  TURNS = "30",
} = process.env;
/** How long each seek or turn is watched. */
const WATCH_MS = 1200;
const [TOP, IN_TIME_MS] = [2, 150];

interface Screen {
  readonly atMs: number;
  readonly frame: number;
  readonly gaze: Gaze;
  readonly levels: [number, Level][];
  /** Whether the player had found the device too slow for the top level. */
  readonly isLimited: boolean;
}

declare global {
  var screens: Screen[];
  var turnsMs: number[];
}

/** Runs in the page. */
function watch([mbps, roundTripMs]: number[]): void {
  [globalThis.screens, globalThis.turnsMs] = [[], []];
  viewer.throttle(mbps, roundTripMs);
  viewer.on("turn", ({ sharpMs }) => turnsMs.push(sharpMs));
  viewer.on("draw", ({ frame }) =>
    screens.push({
      atMs: performance.now(),
      frame,
      gaze: viewer.eye.gaze,
      levels: [...viewer.levels],
      isLimited: [1, 2].includes(viewer.limits.levels),
    }),
  );
}

/** Runs in the page: a turn of the head that takes 400 ms. */
async function turn(byDeg: number): Promise<void> {
  const fromMs = performance.now();
  for (let done = 0; done < 1; ) {
    await new Promise(requestAnimationFrame);
    const share = (1 - Math.cos(Math.PI * Math.min(1, (performance.now() - fromMs) / 400))) / 2;
    viewer.eye.turn(byDeg * (share - done), 0);
    done = share;
  }
}

/** Takes the screens drawn so far, each with the level of 95% of its focus: -1 for the base. */
async function takeScreens(page: Page) {
  const [screens, take, fov] = await page.evaluate(
    () => [globalThis.screens.splice(0), viewer.take as Take, viewer.eye.fov] as const,
  );
  const focusAt = cachedCoverage(take.layout, FOCUS_RADIUS_DEG);
  return screens.map((screen) => {
    const [focus, levels] = [[...focusAt(screen.gaze, fov).entries()], new Map(screen.levels)];
    const shareAt = (level: number) =>
      sum(focus.map(([tile, share]) => ((levels.get(tile) ?? -1) >= level ? share : 0)));
    const level = [2, 1, 0].find((it) => shareAt(it) >= 0.95 * shareAt(-1)) ?? -1;
    return { ...screen, level, topShare: shareAt(TOP) / shareAt(-1) };
  });
}

const sum = (values: number[]) => values.reduce((a, b) => a + b, 0);
/** Evenly spread over 0 to 1, and never near the one before. */
const scattered = (nth: number) => (nth * 0.618034) % 1;

function spread(values: number[]): string {
  const sorted = values.toSorted((a, b) => a - b);
  const at = (share: number) => sorted[Math.ceil(share * sorted.length) - 1]?.toFixed();
  return `p50 ${at(0.5)}, p95 ${at(0.95)}, worst ${at(1)} ms`;
}

async function measureSeeks(page: Page): Promise<void> {
  const waits: number[][] = [[], [], [], []];
  // Another start each time, so that no relay has the frames in memory.
  for (let nth = 0, start = 1000 * Math.random(); nth < Number(SEEKS); nth++) {
    const [fromMs, first, fps] = await page.evaluate(
      (share) => {
        const [replay, fps] = [viewer as Replay, Number(viewer.take?.fps)];
        replay.currentTime = share * (replay.duration - 5);
        return [performance.now(), Math.round(replay.currentTime * fps), fps] as const;
      },
      scattered(start + nth),
    );
    await page.waitForTimeout(WATCH_MS);
    const shown = (await takeScreens(page)).filter(
      (it) => it.atMs > fromMs && it.frame >= first && it.frame < first + 2 * fps,
    );
    for (const [kind, level] of [-1, 0, TOP].entries())
      waits[kind]?.push((shown.find((it) => it.level >= level)?.atMs ?? Infinity) - fromMs);
    waits[3]?.push((shown.find((it) => it.frame > first + 1)?.atMs ?? Infinity) - fromMs);
  }
  for (const [kind, name] of ["a picture", "tiles", "the top level", "motion"].entries())
    console.log(`  from a seek to ${name}: ${spread(waits[kind] ?? [])}`);
}

async function measureTurns(page: Page): Promise<void> {
  await takeScreens(page);
  for (let nth = 0; nth < Number(TURNS); nth++) {
    await page.evaluate(turn, (40 + 60 * scattered(nth)) * (nth % 3 ? 1 : -1));
    await page.waitForTimeout(WATCH_MS);
    // A turn that began while another is still soft would be owed that one's level too.
    if ((await page.evaluate(() => turnsMs.length)) <= nth) await page.waitForTimeout(WATCH_MS);
  }
  if (await page.evaluate(() => (viewer as Replay).ended))
    throw new Error("the recording is too short for so many turns");
  const [shown, turns] = [await takeScreens(page), await page.evaluate(() => turnsMs)];
  const shares = [-1, 0, 1, 2].map((level) =>
    Math.round((100 * shown.filter((it) => it.level === level).length) / shown.length),
  );
  const spanS = (Number(shown.at(-1)?.atMs) - Number(shown[0]?.atMs)) / 1000;
  console.log(
    `  turns in time: ${turns.filter((ms) => ms <= IN_TIME_MS).length} of ${turns.length}; ${spread(turns)}`,
  );
  console.log(`  % of screens at base, low, middle, top: ${shares.join(", ")}`);
  const top = Math.round((100 * sum(shown.map((it) => it.topShare))) / shown.length);
  console.log(`  % of the focus at the top level: ${top}`);
  const limited = Math.round((100 * shown.filter((it) => it.isLimited).length) / shown.length);
  console.log(`  % of screens for which the device forbade the top level: ${limited}`);
  if (process.env.TRACE) {
    // The focus's level and for how many screens it lasted, as in `L12 T300`.
    const levels = shown.map((it) => "BLMT"[it.level + 1]).join("");
    console.log(levels.replace(/(.)\1*/g, (run, level) => ` ${level}${run.length}`));
  }
  console.log(
    `  frames shown a second: ${(new Set(shown.map((it) => it.frame)).size / spanS).toFixed(1)}`,
  );
}

const browser = await launch();
for (const [name, link] of Object.entries({ RECORDING, LIVE })) {
  if (!link) continue;
  console.log(`${name} at ${MBPS} Mbit/s and ${ROUND_TRIP_MS} ms`);
  const page = await openPage(browser, link, { viewport: { width: 960, height: 540 } });
  // A relay that had seen the link unthrottled would take it for one that has fallen.
  await page.waitForFunction(() => viewer !== undefined);
  await page.evaluate(watch, [Number(MBPS), Number(ROUND_TRIP_MS)]);
  await page.waitForFunction(() => viewer.status === "live");
  // Such as `{levels: 3}`, lest a slow machine lower the level.
  if (process.env.LIMITS) await page.evaluate(`viewer.fixedLimits = ${process.env.LIMITS}`);
  await page.waitForTimeout(4 * WATCH_MS);
  if (Number(TURNS)) await measureTurns(page);
  if (Number(SEEKS) && link === RECORDING) await measureSeeks(page);
  await page.context().close();
}
await browser.close();
