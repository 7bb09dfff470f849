/** What a visit costs in bytes of the player, when a relay serves that. */

import { expect, onTestFinished, test } from "vitest";
import { Cluster, launch, openPage } from "./harness";

test("a relay sends the player compressed, and not again at the next visit", async () => {
  const [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  onTestFinished(() => Promise.all([browser.close(), cluster.stop()]).then(() => {}));
  const page = await openPage(browser, cluster.link("hall"));
  const sentBytes = async () => {
    await page.waitForFunction(() => viewer?.status === "waiting");
    const sizes = await page.evaluate(() =>
      (performance.getEntriesByType("resource") as PerformanceResourceTiming[])
        .filter((it) => /panorelay\.(js|wasm)$/.test(it.name))
        .map((it) => it.transferSize),
    );
    expect(sizes).toHaveLength(2);
    return sizes.reduce((sum, size) => sum + size);
  };
  const first = await sentBytes();
  expect(first).toBeGreaterThan(100_000);
  expect(first).toBeLessThan(210_000);
  await page.reload();
  expect(await sentBytes()).toBeLessThan(2000);

  const asked = { headers: { "Accept-Encoding": "gzip;q=0", "If-None-Match": '"other"' } };
  const plain = await fetch(`${cluster.relays[0]?.url}panorelay.js`, asked);
  expect([plain.status, plain.headers.get("Content-Encoding")]).toEqual([200, null]);
});
