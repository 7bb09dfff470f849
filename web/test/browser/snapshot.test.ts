/** A snapshot, judged by the stamps that the camera burned into its tiles. */

import { readFileSync } from "node:fs";
import { expect, onTestFinished, test } from "vitest";
import type { Layout } from "../../src/sphere";
import { Cluster, launch, openPage, settled } from "./harness";
import { readStamps } from "./stamps";

test("a viewer at the low level saves its view at the top level, though its relay stops", async () => {
  const [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  onTestFinished(() => browser.close().then(() => cluster.stop()));
  cluster.publish("hall", ..."--stamp --width 1536 --keep-size --fps 10 --top-mbps 8".split(" "));
  const page = await openPage(browser, cluster.link("hall"));
  await page.evaluate(() => {
    viewer.fixedLimits = { pixelsPerDeg: 0.5 };
    viewer.eye.gaze = { yawDeg: 160, pitchDeg: 5 };
  });
  const edge = await settled(page);
  await page.waitForFunction(() => Math.max(...viewer.levels.values()) === 0);
  const layout = (await page.evaluate(() => viewer.take?.layout)) as Layout;

  for (const stops of [false, true]) {
    const pid = cluster.relays[edge]?.pid ?? Number.NaN;
    if (stops) process.kill(pid, "SIGKILL");
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.locator("canvas").press("p"),
    ]);
    expect(download.suggestedFilename()).toMatch(/^hall .*\.jpg$/);
    const image = `data:image/jpeg;base64,${readFileSync(await download.path(), "base64")}`;
    const view = { yawDeg: 160, pitchDeg: 5, rollDeg: 0, slopes: [-1, 1, -0.75, 0.75] } as const;
    const stamps = await readStamps(page, image, layout, view);
    expect(stamps.length).toBeGreaterThanOrEqual(2);
    expect(new Set(stamps.map((stamp) => stamp.frame)).size).toBe(1);
    expect(stamps.every((stamp) => stamp.legible)).toBe(true);
    // A relay that has only just taken over may not yet have every level.
    if (!stops) expect(stamps.map((stamp) => stamp.quality)).toEqual(stamps.map(() => 3));
    expect(stamps.some((stamp) => stamp.quality > 0)).toBe(true);
  }
});
