/** Chromium against real relays, as far as the units. */

import { randomInt } from "node:crypto";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { keepUnits } from "./devices";
import { Cluster, launch, openPage, Program, SMALL } from "./harness";

let browser: Browser;
let cluster: Cluster;

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(), Cluster.start()]);
});
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

test("WebTransport opens, sends a gaze, and gets that gaze's units", async () => {
  cluster.publish("units", "--grid", "8x4", "--width", "768", "--keep-size", "--fps", "10");
  const link = cluster.link("units", "transport=webtransport");
  const page = await openPage(browser, link, { prepare: keepUnits });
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
        const tiles = units.slice(-100).map(({ track }) => Math.floor((track - 2) / 3));
        return tiles.length === 100 && tiles.includes(tile) && !tiles.includes(behind);
      },
      { tile, behind },
    );
  }
});

/** Starts a relay with `--one-port`, which takes no port 0. The kernel's own choices lie above these. */
async function startOnOnePort(): Promise<number> {
  const port = randomInt(22_000, 32_000);
  const catalog = mkdtempSync(join(tmpdir(), "panorelay-"));
  onTestFinished(() => rmSync(catalog, { recursive: true, force: true }));
  await new Program(["catalog", "init", "--catalog", catalog]).printed(/Founded/);
  const flags = `--one-port --threads 4 --port ${port} --http-port ${port}`;
  const relay = new Program(["relay", ...flags.split(" "), "--catalog", catalog]);
  onTestFinished(() => relay.stop());
  return relay.printed(/"http_port"/).then(
    () => port,
    (error) => (/in use/.test(String(error)) ? startOnOnePort() : Promise.reject(error)),
  );
}

test.runIf(process.platform === "linux")(
  "shards that share a port serve by both transports",
  async () => {
    const host = `127.0.0.1:${await startOnOnePort()}`;
    const camera = new Program(["publish", "--relay", host, "--call", "shared", ...SMALL]);
    onTestFinished(() => camera.stop());
    for (const transport of ["webtransport", "webtransport", "webtransport", "websocket"]) {
      const page = await openPage(browser, `http://${host}/?call=shared&transport=${transport}`);
      await page.waitForFunction(() => viewer.link.transport && viewer.levels.size > 0);
      expect(await page.evaluate(() => viewer.link.transport)).toBe(transport);
      await page.context().close();
    }
  },
);
