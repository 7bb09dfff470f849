/** Going back in a call on a small phone. */

import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, test } from "vitest";
import {
  Cluster,
  FAKE_MICROPHONE,
  isInWindow,
  isUncovered,
  launch,
  openPage,
  PATIENCE_MS,
  SMALL,
  settled,
  stopTimers,
} from "./harness";
import { closePages, recordedFor } from "./replays";

let browser: Browser;
let cluster: Cluster;

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(undefined, FAKE_MICROPHONE), Cluster.start()]);
  cluster.publish("hall", ...SMALL, "--record");
});
afterEach(() => closePages(browser));
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

async function join(settings: string, hasTouch = false, call = "hall"): Promise<Page> {
  const viewport = { width: 320, height: 560 };
  const page = await openPage(browser, cluster.link(call, settings), { viewport, hasTouch });
  await settled(page);
  await recordedFor(cluster, call, 2 + (await recordedFor(cluster, call, 1)));
  return page;
}

async function goBack(page: Page): Promise<void> {
  await page.locator("canvas").first().press("B");
  await page.waitForFunction("viewer.duration > 0 && !viewer.loading");
}

test("the bars fit the window, and leave the prompt for a name free", async () => {
  const page = await join("");
  expect(await isInWindow(page.locator("nav"))).toBe(true);
  await goBack(page);
  for (const button of await page.locator(".ask-name button, #play, #ahead").all()) {
    await expect.poll(() => isUncovered(button), { timeout: PATIENCE_MS }).toBe(true);
  }
});

test("a microphone that going back has turned off is marked until it is on again", async () => {
  const page = await join("name=Ann");
  const mark = page.getByText("Mic off");
  await page.getByTitle("Microphone").click();
  await goBack(page);
  await mark.waitFor();
  await page.getByRole("button", { name: "Live", exact: true }).click();
  await page.getByTitle("Microphone").waitFor();
  expect(await mark.isVisible()).toBe(true);
  await page.getByTitle("Microphone").click();
  await mark.waitFor({ state: "hidden" });
});

test("a tap on a faded time line only brings it back, and the next one seeks", async () => {
  const page = await join("name=Ann", true);
  await goBack(page);
  await page.evaluate(`window.seeks = 0;
    Object.defineProperty(viewer, "currentTime", { get: () => 0, set: () => seeks++ }), 0`);
  await page.locator("#time").waitFor();
  const { x = 0, y = 0 } = (await page.locator("#time").boundingBox()) ?? {};
  const opacity = () => page.locator(".replay").evaluate((it) => getComputedStyle(it).opacity);
  await page.touchscreen.tap(100, 200);
  await expect.poll(opacity, { timeout: PATIENCE_MS }).toBe("0");
  await stopTimers(page);
  await page.touchscreen.tap(x + 100, y + 15);
  await expect.poll(opacity, { timeout: PATIENCE_MS }).toBe("1");
  expect(await page.evaluate("seeks")).toBe(0);
  await page.touchscreen.tap(x + 150, y + 15);
  await page.waitForFunction("seeks > 0");
});

test("at the last saved frame it says that it waits for the camera, and then that the recording is over", async () => {
  const camera = cluster.publish("yard", ...SMALL, "--record");
  const page = await join("name=Ann", false, "yard");
  await goBack(page);
  camera.signal("SIGSTOP");
  const hold = page.locator(".hold");
  await hold
    .getByText("Waiting for the camera")
    .waitFor()
    .finally(() => camera.signal("SIGCONT"));
  await camera.stop();
  await hold.getByText("The recording ends here").waitFor();
});

test("it says so if what plays recordings cannot be loaded", async () => {
  const page = await join("name=Ann");
  await page.route("**/replay.js*", (it) => it.abort());
  await page.reload();
  await page.waitForFunction(() => viewer?.status === "live" && viewer.room.isRecorded);
  await stopTimers(page);
  await page.locator("canvas").press("b");
  await page.getByText("replay.js could not be loaded").waitFor();
  expect(await page.evaluate(() => viewer.status)).toBe("live");
});
