/** One participant lasts for a whole visit to a page, whatever it watches. */

import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect, test } from "vitest";
import { Cluster, launch, openPage, PATIENCE_MS, SMALL, settled } from "./harness";
import { ask, closePages, recordedFor } from "./replays";

let browser: Browser;
let cluster: Cluster;

beforeAll(async () => {
  browser = await launch();
});
beforeEach(async () => {
  cluster = await Cluster.start();
  await ask(cluster, "POST", "calls", { name: "hall" });
});
afterEach(() => Promise.all([closePages(browser), cluster.stop()]));
afterAll(() => browser.close());

const film = () => cluster.publish("hall", ...SMALL, "--record");

async function join(): Promise<Page> {
  const page = await openPage(browser, cluster.link("hall", "", cluster.sharedToken));
  await settled(page);
  await page.getByLabel("What should the others call you?").fill("Ann");
  await page.keyboard.press("Enter");
  await recordedFor(cluster, "hall", 2 + (await recordedFor(cluster, "hall", 1)));
  return page;
}

async function goBack(page: Page): Promise<void> {
  await page.locator("canvas").first().press("b");
  await page.waitForFunction("viewer.duration > 0 && !viewer.loading");
}

const identityOf = async (page: Page) =>
  (
    await page.waitForFunction(
      () => viewer.room.view && [viewer.room.view.you, viewer.room.presence.name],
    )
  ).jsonValue();

test("a viewer keeps its seat and its name through Go back, in a locked call and with a new token", async () => {
  film();
  const guide = await openPage(browser, cluster.link("hall", "guide&video=off"));
  const page = await join();
  const before = await identityOf(page);
  await guide.getByRole("listitem").getByText("Ann").first().waitFor();
  await guide.getByRole("button", { name: "Lock" }).click();
  await page.locator(".locked").waitFor();
  await page.reload();
  await settled(page);
  expect(await identityOf(page)).toEqual(before);
  const other = await ask(cluster, "POST", "calls/hall/tokens", { viewer: "other" });
  await page.locator("panorelay-viewer").evaluate((it, token) => {
    it.setAttribute("token", token);
  }, other.token);
  await goBack(page);
  await page.locator("canvas").first().press("b");
  await page.waitForFunction(() => viewer.status === "live" && !("duration" in viewer));
  expect(await identityOf(page)).toEqual(before);
});

test("a snapshot of a replay is saved", async () => {
  film();
  const page = await join();
  await goBack(page);
  expect(await page.evaluate(async () => (await viewer.snapshot()).type)).toBe("image/jpeg");
});

test("a viewer that is closed has left, and has not timed out", async () => {
  film();
  await (await join()).evaluate(() => viewer.close());
  const left = async () => {
    const { events } = await ask(cluster, "GET", "events?call=hall");
    return events.find((it: { type: string }) => it.type === "participants.left");
  };
  await expect.poll(left, { timeout: PATIENCE_MS }).toBeDefined();
  expect((await left()).participants).toMatchObject([{ timed_out: false }]);
});
