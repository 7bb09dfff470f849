/**
 * Measures turns, stall, flicker and bare, and the freeze at a failover, by the frames that Chromium
 * draws. `make measure-browser` runs it; `docs/guide/browser.md` explains it. Arguments go to `publish`.
 */

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Take } from "../../src/media";
import {
  collect,
  eyeOf,
  header,
  inMs,
  owedBy,
  percent,
  quantile,
  row,
  startRecording,
  throttle,
  turnByMouse,
  turnsOf,
} from "./eye";
import { launch, openPage, settled, startDemo } from "./harness";

const TURNS = Number(process.env.TURNS ?? 30);
const KILLS = Number(process.env.KILLS ?? 3);
const VIEWPORT = { width: 1280, height: 720 };
/** Each is Mbit/s, or a range of them to swing in, and milliseconds of round trip. */
const LINKS = (process.env.LINKS ?? "25/40 8/40 3-25/40 4/150").split(" ");
const WAYS = (["drag", "fling"] as const).filter((way) => (process.env.WAYS ?? way).includes(way));
/** More settings for the page, such as `delay=shortest`. */
const SETTINGS = process.env.SETTINGS ?? "";

async function measureTurns(page: Page, way: "drag" | "fling"): Promise<string[]> {
  const take = (await page.evaluate(() => viewer.take)) as Take;
  await collect(page);
  for (let turn = 0; turn < TURNS; turn++) await turnByMouse(page, way);
  await sleep(1500);
  const draws = await collect(page);
  const sharpMs = turnsOf(take, draws, owedBy(take, draws));
  const coveredMs = turnsOf(take, draws, () => 0);
  const inTime = (spansMs: number[]) =>
    `${spansMs.filter((spanMs) => spanMs <= 150).length} of ${spansMs.length}`;
  const { fps, stallMsPerMin, flickerPerMin, shares } = eyeOf(take, draws);
  return [
    inTime(coveredMs),
    inTime(sharpMs),
    ...[0.5, 0.9].map((share) => inMs(quantile(sharpMs, share))),
    fps.toFixed(1),
    stallMsPerMin.toFixed(0),
    flickerPerMin.toFixed(1),
    percent(Number(shares[0]), 1),
    shares
      .slice(1)
      .map((share) => percent(share))
      .join(", "),
  ];
}

async function measureKills(page: Page): Promise<string> {
  const gapsMs = [];
  for (let kill = 0; kill < KILLS; kill++) {
    await settled(page);
    await page.getByRole("button", { name: "Kill my relay" }).click();
    const report = await page.getByText(/Longest gap/).textContent();
    gapsMs.push(Number(report?.match(/(\d+) ms/)?.[1]));
    // The dead relay must be back before the next dies: one failure at a time is the promise.
    await sleep(4000);
  }
  return gapsMs.join(", ");
}

const browser = await launch();
const { demo, link } = await startDemo(...process.argv.slice(2));
try {
  header(
    "Link",
    "Turn",
    "Above the base in 150 ms",
    "At the owed level in 150 ms",
    "Median",
    "p90",
    "Frames/s",
    "Stall, ms a minute",
    "Flicker",
    "Bare",
    "Low, middle, top",
    "Freezes, ms",
  );
  for (const name of LINKS) {
    const [range = "", rttMs] = name.split("/");
    const [least = 0, most = least] = range.split("-").map(Number);
    const page = await openPage(browser, link.replace("?", `?${SETTINGS}&`), {
      viewport: VIEWPORT,
    });
    await throttle(page, least, most, Number(rttMs));
    await settled(page);
    await startRecording(page);
    await sleep(5000);
    for (const way of WAYS) {
      const cells = await measureTurns(page, way);
      const freezes = way === WAYS.at(-1) ? await measureKills(page) : "";
      row(`${range} Mbit/s, ${rttMs} ms`, way, ...cells, freezes);
    }
    await page.close();
  }
} finally {
  await Promise.all([browser.close(), demo.stop()]);
}
