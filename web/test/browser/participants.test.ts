/** What the API says of someone who is on a relay's page. */

import { expect, onTestFinished, test } from "vitest";
import { Cluster, launch, openPage, PATIENCE_MS, SMALL, settled } from "./harness";
import { ask } from "./replays";

test("a page that stays open is not watching once the camera has finished", async () => {
  const [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  onTestFinished(() => browser.close().then(() => cluster.stop()));
  await ask(cluster, "POST", "calls", { name: "hall" });
  const camera = cluster.publish("hall", ...SMALL);
  await settled(await openPage(browser, cluster.link("hall", "name=Ann")));
  const listed = async () => (await ask(cluster, "GET", "calls/hall/participants")).participants;
  await expect.poll(listed, { timeout: PATIENCE_MS }).toMatchObject([{ watching: true }]);
  await camera.stop();
  await expect.poll(listed, { timeout: 15_000 }).toMatchObject([{ name: "Ann", watching: false }]);
});
