/** Chromium against real relays, as far as the units. */

import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import type { DecodeOrder, Feed } from "../../src/mail";
import { Cluster, launch, openPage } from "./harness";

let browser: Browser;
let cluster: Cluster;

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(), Cluster.start()]);
});
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

declare global {
  /** The tracks of the latest units that have gone to the decoders. */
  var units: number[];
}

/** Runs in the page, and listens in between its two workers. */
function keepUnits(): void {
  globalThis.units = [];
  const { postMessage } = Worker.prototype;
  Worker.prototype.postMessage = function (order: DecodeOrder, transfer) {
    if (order.type !== "listen") return postMessage.call(this, order, transfer as object);
    order.port.onmessage = ({ data }: MessageEvent<Feed>) => {
      const news = data.type === "units" ? data.units : [];
      globalThis.units = [...units, ...news.map((unit) => unit.track)].slice(-100);
      postMessage.call(this, data);
    };
  };
}

test("WebTransport opens, sends a gaze, and gets that gaze's units", async () => {
  cluster.publish("units", "--synthetic", "walk", "--top-mbps", "4", "--fps", "10");
  const link = cluster.link("units", "transport=webtransport");
  const page = await openPage(browser, link, { prepare: keepUnits });
  await page.getByText("Nothing to show").waitFor();
  // The page hears of the link only four times a second, and so perhaps after the take.
  await page.waitForFunction(() => viewer.link.transport);
  expect(await page.evaluate(() => viewer.link.transport)).toBe("webtransport");

  // On a grid of 8 by 4, these are the middles of tiles 14 and 18, which face away from each other.
  for (const [yawDeg, pitchDeg, tile, behind] of [
    [112, 22, 14, 18],
    [-68, -22, 18, 14],
  ] as const) {
    await page.evaluate((gaze) => Object.assign(viewer.eye, { gaze }), { yawDeg, pitchDeg });
    await page.waitForFunction(
      ({ tile, behind }) => {
        const tiles = units.map((track) => Math.floor((track - 2) / 3));
        return units.length === 100 && tiles.includes(tile) && !tiles.includes(behind);
      },
      { tile, behind },
    );
  }
});
