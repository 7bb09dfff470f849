/** One participant lasts for a whole visit to a page, whatever it watches. */

import { readFileSync } from "node:fs";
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

const showsLive = (page: Page) =>
  page.waitForFunction(() => viewer.status === "live" && !("duration" in viewer));

const eventsOf = async (type: string) =>
  (await ask(cluster, "GET", "events?call=hall")).events.filter(
    (it: { type: string }) => it.type === type,
  );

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
  await showsLive(page);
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
  const left = async () => (await eventsOf("participants.left"))[0];
  await expect.poll(left, { timeout: PATIENCE_MS }).toBeDefined();
  expect((await left()).participants).toMatchObject([{ timed_out: false }]);
});

test("a viewer who has gone back joins a call that is ended and opened again", async () => {
  const camera = film();
  const page = await join();
  await goBack(page);
  await ask(cluster, "POST", "calls/hall/close");
  await page.getByText("If it is opened again, this page joins it.").waitFor();
  await camera.stop();
  await ask(cluster, "POST", "calls/hall/open");
  film();
  await showsLive(page);
});

test("Live returns to the call after the relay of the page's link has died", async () => {
  film();
  const page = await join();
  await goBack(page);
  await settled(page);
  process.kill(cluster.relays[0]?.pid ?? Number.NaN, "SIGKILL");
  await page.locator("canvas").first().press("b");
  await showsLive(page);
});

test("a viewer who has gone back has one stay through a pause, and what it plays after the end is billed", async () => {
  const camera = film();
  const page = await join();
  await goBack(page);
  await page.keyboard.press("K");
  expect(await page.evaluate("viewer.paused")).toBe(true);
  await recordedFor(cluster, "hall", 25 + (await recordedFor(cluster, "hall", 1)));
  await camera.stop();
  await expect.poll(() => eventsOf("call.ended"), { timeout: PATIENCE_MS }).toHaveLength(1);
  const left = await eventsOf("participants.left");
  expect(left).toMatchObject([{ participants: [{ timed_out: false }] }]);
  expect(left[0].participants[0].seconds).toBeGreaterThan(20);

  await page.keyboard.press("k");
  await expect
    .poll(() => eventsOf("recording.played"), { timeout: 2 * PATIENCE_MS })
    .not.toEqual([]);
});

test("without the catalog, Go back says so and Live leads back", async () => {
  film();
  const page = await join();
  // The relays' parent keeps their catalog.
  const status = readFileSync(`/proc/${cluster.relays[0]?.pid}/status`, "utf8");
  const keeper = Number(status.match(/^PPid:\s+(\d+)/m)?.[1]);
  process.kill(keeper, "SIGSTOP");
  try {
    await page.locator("canvas").first().press("b");
    await page.getByText("You cannot go back just now").waitFor();
    await page.locator("#to-live").click();
    await showsLive(page);
  } finally {
    process.kill(keeper, "SIGCONT");
  }
});

test("once a recording is deleted in mid-call, Go back plays the next, and its links do not", async () => {
  const camera = film();
  const page = await join();
  const listed = async () => (await ask(cluster, "GET", "recordings")).recordings[0];
  const { id } = await listed();
  const { link } = await ask(cluster, "POST", `recordings/hall/${id}/shares`);
  await goBack(page);
  await camera.stop("SIGKILL");
  await cluster.run("recording", "delete", "hall").printed(/Deleted/);
  film();
  await expect.poll(async () => (await listed())?.id ?? id, { timeout: PATIENCE_MS }).not.toBe(id);
  await recordedFor(cluster, "hall", 3);
  await goBack(await join());
  expect((await listed()).shares).toEqual([]);
  const { search, hash } = new URL(link);
  const shared = await openPage(browser, `${cluster.relays[0]?.url}${search}${hash}`);
  await shared.getByText("This recording is gone").waitFor();
});

test("the first Go back works after the relay of the page's link has died", async () => {
  film();
  const page = await join();
  await page.waitForFunction(() =>
    performance.getEntriesByType("resource").some((it) => it.name.endsWith("/replay.js")),
  );
  process.kill(cluster.relays[0]?.pid ?? Number.NaN, "SIGKILL");
  await page.waitForFunction(() => viewer.status === "live" && viewer.link.relay?.id);
  await goBack(page);
});

test("Go back works although the relay of the page's link died before a call that records began", async () => {
  const { viewer_link } = await ask(cluster, "POST", "calls", { name: "shed", record: true });
  const token = String(new URLSearchParams(new URL(viewer_link).hash.slice(1)).get("token"));
  const page = await openPage(browser, cluster.link("shed", "name=Ann", token));
  await page.waitForFunction(() =>
    performance.getEntriesByType("resource").some((it) => it.name.endsWith("/replay.js")),
  );
  await page.route("**/*.{js,wasm}", (it) => it.abort());
  cluster.publish("shed", ...SMALL, "--record");
  await page.waitForFunction(() => viewer.status === "live" && viewer.room.isRecorded);
  await recordedFor(cluster, "shed", 2 + (await recordedFor(cluster, "shed", 1)));
  await goBack(page);
});

test("known_issue_go_back_needs_the_relay_of_the_link_until_the_call_is_recorded", async () => {
  const page = await openPage(browser, cluster.link("hall", "", cluster.sharedToken));
  await page.waitForFunction(() => viewer?.status === "waiting");
  await page.route("**/*.{js,wasm}", (it) => it.abort());
  film();
  await page.waitForFunction(() => viewer.status === "live" && viewer.room.isRecorded);
  await page.locator("canvas").first().press("b");
  const goesBack = page.waitForFunction("viewer.duration > 0", undefined, { timeout: 10_000 });
  await expect(goesBack, "it passes now, so remove the known issue").rejects.toThrow("Timeout");
  await showsLive(page);
});
