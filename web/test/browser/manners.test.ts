/** Small things that the player must get right: double taps, focus, zoom, and what its links and marks say. */

import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { Cluster, isInWindow, isUncovered, launch, openPage, SMALL, settled } from "./harness";
import { ask, recordedFor, recordingOf } from "./replays";

let [cluster, browser]: [Cluster, Browser] = [] as never;
beforeAll(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  await ask(cluster, "POST", "calls", { name: "site", title: "Block B" });
  cluster.publish("site", ...SMALL, "--record");
  await recordedFor(cluster, "site", 3);
});
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

test("the keys stay with the picture after pointing, and going back keeps the zoom and its mark", async () => {
  const page = await openPage(browser, cluster.link("site", "name=Ann"));
  await settled(page);
  await page.getByTitle("Point at something").click();
  await page.mouse.click(200, 200);
  await page.keyboard.press("+");
  const span = () => page.evaluate(() => Math.round(Math.max(...viewer.eye.fov)));
  await page.keyboard.press("+");
  const zoomed = await span();
  await page.keyboard.press("-");
  expect(await span()).toBeGreaterThan(zoomed);
  await page.keyboard.press("+");
  await page.keyboard.press("b");
  await page.locator(".live.mark").waitFor();
  await page.mouse.move(210, 210);
  await page.locator(".idle .live.mark").waitFor();
  expect(await span()).toBe(zoomed);
  await page.close();
});

test("a recording has its call's title and date, and a link to a paused moment is paused and says its life", async () => {
  const { id } = await recordingOf(cluster, "site");
  const { token } = await ask(cluster, "POST", `recordings/site/${id}/shares`, {});
  const link = cluster.link("site", `recording=${id}`, token);
  const page = await openPage(browser, link, { viewport: { width: 700, height: 500 } });
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.getByText("Block B").waitFor({ state: "attached" });
  await page.waitForFunction("viewer.currentTime > 0.5");
  expect(await page.locator("header time").textContent()).toContain(new Date().getFullYear());
  await page.locator("canvas").first().press("k");
  await page.keyboard.press("c");
  await page.getByText("It works until").waitFor();
  expect(await page.evaluate(() => navigator.clipboard.readText())).toMatch(/#.*paused/);
  await page.close();
});

test("a double tap locks once, a knock covers no mark on a phone's side, and a declined one is called so", async () => {
  const viewport = { width: 667, height: 320 };
  const guide = await openPage(browser, cluster.link("site", "guide&video=off"), { viewport });
  await guide.locator("#written").waitFor();
  const lock = guide.locator("#lock");
  await lock.click();
  await guide.waitForFunction(() => viewer.room.view?.locked);
  await lock.dispatchEvent("click", { detail: 2 });
  const { token } = await ask(cluster, "GET", "calls/site").then(({ viewer_link }) => ({
    token: String(viewer_link).split("token=")[1],
  }));
  await openPage(browser, cluster.link("site", "name=Kim", token));
  await guide.getByText("1 knocking").waitFor();
  if (process.env.SHOTS) await guide.screenshot({ path: `${process.env.SHOTS}/side.png` });
  const [header, people, bar] = await Promise.all(
    ["header", ".people", ".room-bar"].map((it) => guide.locator(it).boundingBox()),
  );
  expect(Number(header?.y)).toBeGreaterThanOrEqual(Number(people?.y) + Number(people?.height));
  expect(Number(header?.x) + Number(header?.width)).toBeLessThanOrEqual(Number(bar?.x));
  for (const part of [guide.locator("#written"), guide.locator("#microphone")])
    expect([await isUncovered(part), await isInWindow(part)]).toEqual([true, true]);
  await guide.getByRole("button", { name: "Decline" }).click();
  await guide.locator(".listed").getByText("declined").waitFor();
});
