/** The promises and sharpness, judged by the pixels that Firefox draws. */

import { spawnSync } from "node:child_process";
import puppeteer, { type Browser, type Page } from "puppeteer-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import type { Layout } from "../../src/sphere";
import { startDisplay } from "../bench/browsers";
import { Cluster, PATIENCE_MS } from "./harness";
import { judgeShots } from "./judge-shots";
import { marksOf, record } from "./probe";

/** Each frame of the view is several times the ten datagrams that Firefox queues. */
const STAMPED = ["--stamp", "--width", "1536", "--keep-size", "--fps", "5", "--top-mbps", "20"];
/** So many screens in a row must be sharp. With bursts that overrun that queue, hardly two are. */
const SHARP_SCREENS = 15;

let display: Awaited<ReturnType<typeof startDisplay>>;
let browser: Browser;
let cluster: Cluster;

// Playwright cannot drive a stock Firefox, and a headless one has no WebGL without a GPU.
beforeAll(async () => {
  display = await startDisplay();
  const found = spawnSync("sh", ["-c", "command -v firefox-esr"], { encoding: "utf8" });
  browser = await puppeteer.launch({
    browser: "firefox",
    executablePath: process.env.FIREFOX ?? found.stdout.trim(),
    headless: false,
    env: display.env,
    defaultViewport: { width: 560, height: 420 },
    timeout: PATIENCE_MS,
  });
  cluster = await Cluster.start();
  cluster.publish("hall", ...STAMPED);
});

afterAll(async () => {
  await Promise.all([browser?.close(), cluster?.stop()]);
  display.stop();
});

async function watch(link: string): Promise<Page> {
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  page.setDefaultTimeout(PATIENCE_MS);
  await page.goto(link);
  await page.waitForFunction(`globalThis.viewer = document.querySelector("panorelay-viewer")?.viewer,
    viewer?.take`);
  const layout = await page.evaluate(() => viewer.take?.layout);
  await page.evaluate(record, marksOf(layout as Layout));
  return page;
}

/** Waits for a run of new screens on which every stamp is above the base. */
async function staysSharp(page: Page): Promise<void> {
  const from = await page.evaluate(() => shots.length);
  await page.waitForFunction(
    (from, count) =>
      shots.length >= from + count &&
      shots
        .slice(-count)
        .every(({ stamps }) => stamps.length > 0 && stamps.every((it) => it.quality > 0)),
    { polling: 100 },
    from,
    SHARP_SCREENS,
  );
}

test.each(["webtransport", "websocket"])(
  "by %s Firefox stays sharp before and after a turn, and no screen mixes two frames",
  async (transport) => {
    const page = await watch(cluster.link("hall", `transport=${transport}`));
    await staysSharp(page);
    await page.evaluate(() => viewer.eye.turn(180, 0));
    await staysSharp(page);
    expect(await page.evaluate(() => viewer.link.transport)).toBe(transport);
    judgeShots(await page.evaluate(() => shots));
  },
);
