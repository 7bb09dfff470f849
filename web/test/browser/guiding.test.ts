/** Who is let in and heard, and what each page says of that, on real relays. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import {
  Cluster,
  FAKE_MICROPHONE,
  isInWindow,
  isUncovered,
  launch,
  openPage,
  PATIENCE_MS,
  PHONE,
  SMALL,
  settled,
  spyOnMicrophone,
  stopTimers,
} from "./harness";

const NAME = "<img src=x onerror=a()>";

let browser: Browser;
beforeAll(async () => {
  browser = await launch(undefined, FAKE_MICROPHONE);
});
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));
afterAll(() => browser.close());

/** A call with its guide, and a way to open the link that all viewers share. */
async function startCall(...publish: string[]) {
  const cluster = await Cluster.start();
  onTestFinished(() => cluster.stop());
  const camera = cluster.publish("hall", ...SMALL, ...publish);
  const guide = await openPage(browser, cluster.link("hall", "guide&video=off"), {
    viewport: PHONE,
  });
  const join = (settings = "", hasTouch = false) =>
    openPage(browser, cluster.link("hall", settings, cluster.sharedToken), {
      viewport: PHONE,
      hasTouch,
    });
  return { cluster, camera, guide, join };
}

const rowOf = (guide: Page, name: string) => guide.getByRole("listitem").filter({ hasText: name });
const pressOn = (guide: Page, name: string, action: string) =>
  rowOf(guide, name)
    .getByRole("button", { name: `${action}:` })
    .click();

/** Opens a page's link again in another tab of its browser. */
async function secondTab(page: Page): Promise<Page> {
  const tab = await page.context().newPage();
  await tab.goto(page.url());
  return tab;
}

test("a tap on faded buttons only brings them back, and the recording mark never fades", async () => {
  const { camera, join } = await startCall("--record");
  const page = await join("name=Ann", true);
  await settled(page);
  const [microphone, tracks] = [page.getByTitle("Microphone"), await spyOnMicrophone(page)];
  await microphone.waitFor();
  const { x = 0, y = 0 } = (await microphone.boundingBox()) ?? {};
  const opacity = (selector: string) =>
    page.locator(selector).evaluate((it) => getComputedStyle(it).opacity);
  const barBecomes = (value: string) =>
    expect.poll(() => opacity(".room-bar"), { timeout: PATIENCE_MS }).toBe(value);
  await page.touchscreen.tap(100, 200);
  await barBecomes("0");
  expect([await opacity("header"), await page.locator("header").innerText()]).toEqual([
    "1",
    "RECORDING",
  ]);

  await stopTimers(page);
  await page.touchscreen.tap(x + 20, y + 20);
  await barBecomes("1");
  expect(await microphone.getAttribute("aria-pressed")).toBe("false");
  await page.touchscreen.tap(x + 20, y + 20);
  await expect.poll(tracks, { timeout: PATIENCE_MS }).toEqual(["live"]);

  await camera.stop();
  await page.getByText("The call has ended").waitFor();
  expect(await tracks()).toEqual(["ended"]);
});

test("the button for messages moves no other when it arrives", async () => {
  const { join } = await startCall();
  const page = await join("name=Ann", true);
  const [messages, microphone] = [page.locator("#written"), page.getByTitle("Microphone")];
  await Promise.all([messages.waitFor(), microphone.waitFor()]);
  const beside = await microphone.boundingBox();
  await messages.evaluate((it) => it.remove());
  expect(await microphone.boundingBox()).toEqual(beside);
});

test("a microphone outlasts a new take, but not one that began while the browser slept", async () => {
  const { cluster, guide, join } = await startCall();
  const page = await join("name=Ann");
  await Promise.all([settled(page), guide.close()]);
  const tracks = await spyOnMicrophone(page);
  // The button is shown only once the page knows its place in the room, and a key does not wait for that.
  await page.getByTitle("Microphone").waitFor();
  await page.getByTitle("Microphone").press("Enter");
  await expect.poll(tracks, { timeout: PATIENCE_MS }).toEqual(["live"]);
  const replaceCamera = () => cluster.publish("hall", ...SMALL).printed(/Live through/);
  const take = await page.evaluateHandle(() => viewer.take);
  await replaceCamera();
  await page.waitForFunction((old) => viewer.take !== old && viewer.status === "live", take);
  expect(await tracks()).toEqual(["live"]);

  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  try {
    for (const { id } of processInfo) process.kill(id, "SIGSTOP");
    await Promise.all([replaceCamera(), sleep(4000)]);
  } finally {
    for (const { id } of processInfo) process.kill(id, "SIGCONT");
  }
  await expect.poll(tracks, { timeout: PATIENCE_MS }).toEqual(["ended"]);
  await page.getByText("Mic off").waitFor();
});

test("a viewer is asked once for a name, and the guide can tell apart those who give none", async () => {
  const { guide, join } = await startCall();
  const [first, second] = [await join(), await join()];
  const guests = () => rowOf(guide, "Guest").allInnerTexts();
  await expect.poll(async () => new Set(await guests()).size, { timeout: PATIENCE_MS }).toBe(2);
  await second.getByRole("button", { name: "Skip" }).click();
  await first.getByLabel("What should the others call you?").pressSequentially(NAME);
  await first.keyboard.press("Enter");
  await rowOf(guide, NAME).waitFor();
  expect(await first.evaluate(() => [viewer.grid, viewer.sound]), "typing is no shortcut").toEqual([
    false,
    false,
  ]);
  for (const page of [first, second]) {
    await page.reload();
    await settled(page);
    expect(
      await page
        .getByText(/call you\?|^Recording$/)
        .filter({ visible: true })
        .count(),
    ).toBe(0);
  }
  expect(await first.evaluate(() => viewer.room.presence.name)).toBe(NAME);
});

test("a mute outlasts a reload and a second tab, until the guide answers a raised hand", async () => {
  const { guide, join } = await startCall();
  const page = await join(`name=${encodeURIComponent(NAME)}`);
  await pressOn(guide, NAME, "Mute");
  await page.getByTitle("Ask to speak").waitFor();
  await page.reload();
  const tab = await secondTab(page);
  for (const it of [page, tab]) {
    await it.getByTitle("Ask to speak").waitFor();
    expect(await it.getByTitle("Microphone").isVisible()).toBe(false);
    expect(await it.locator("header").innerText()).toContain("MUTED");
  }
  await tab.close();
  await page.getByTitle("Ask to speak").click();
  await rowOf(guide, NAME).getByText("hand up").waitFor();
  // The focus is still on the button that muted.
  await guide.keyboard.press("Enter");
  await page.getByTitle("Microphone").waitFor();
  await rowOf(guide, NAME).getByText("hand up").waitFor({ state: "hidden" });
  expect(await page.locator("header").innerText()).not.toContain("MUTED");
});

test("the pointer is placed and cancelled by keys, a mute disarms it, and an end lowers a hand", async () => {
  const { camera, guide, join } = await startCall();
  const page = await join("name=Ann");
  await settled(page);
  // A page shows its own pointer only once it knows its place in the room.
  await page.waitForFunction(() => viewer.room.view);
  const pointer = page.getByTitle("Point at something");
  const pointed = await page.evaluateHandle(() => {
    const spots: unknown[] = [];
    viewer.room.on("pointer", ({ spot }) => spots.push(spot));
    return spots;
  });
  for (const key of ["Escape", "Enter"]) {
    await pointer.press("Enter");
    await page.keyboard.press(key);
    expect(await pointer.getAttribute("aria-pressed")).toBe("false");
    expect(await pointed.evaluate((it) => it.length > 0)).toBe(key === "Enter");
  }
  await pointer.press("Enter");
  await pressOn(guide, "Ann", "Mute");
  await page.getByTitle("Ask to speak").click();
  expect(await isUncovered(page.locator("canvas"))).toBe(true);
  await camera.stop();
  await page.getByText("The call has ended").waitFor();
  expect(await page.getByTitle("Ask to speak").getAttribute("aria-pressed")).toBe("false");
});

test("a guide's small screen marks a knock until it is answered, and B leaves its list alone", async () => {
  const { guide, join } = await startCall("--record");
  await guide.setViewportSize({ width: 320, height: 480 });
  await guide.locator(".recording").waitFor();
  await guide.getByRole("button", { name: "Lock call" }).click();
  await guide.getByRole("button", { name: "Locked" }).press("b");
  await guide.waitForFunction(() => viewer.room.view?.pending === false);
  await join("name=Ann");
  const mark = guide.getByText("1 knocking");
  await mark.waitFor();
  expect(await isInWindow(mark)).toBe(true);
  expect(await guide.locator(".replay").count()).toBe(0);
  await pressOn(guide, "Ann", "Let in");
  await guide.getByText("knocking").waitFor({ state: "hidden" });
});

test("a removed viewer's other tab, with a seat of its own, does not come back", async () => {
  const { guide, join } = await startCall();
  const ann = await join("name=Ann");
  const tab = await ann.context().newPage();
  const link = ann.url().replace("name=Ann", "name=Eve");
  await tab.goto(link);
  await Promise.all([settled(tab), rowOf(guide, "Eve").waitFor()]);
  await pressOn(guide, "Ann", "Remove");
  await guide.getByText("Remove and lock the call").click();
  await ann.getByText("The guide has removed you").waitFor();
  await pressOn(guide, "Eve", "Mute");
  await tab.getByTitle("Ask to speak").waitFor();
  for (const page of [ann, tab]) {
    await page.reload();
    await page.getByText("The guide has removed you").waitFor();
  }
  await pressOn(guide, "Ann", "Let back in");
  await Promise.all([settled(ann), settled(tab)]);
});

test("a removal is told truly and can be undone, and a lock leaves newcomers to the guide", async () => {
  const { guide, join } = await startCall();
  const [ann, bob] = [await join("name=Ann"), await join("name=Bob")];
  await rowOf(guide, "Bob").waitFor();
  await pressOn(guide, "Ann", "Remove");
  await guide.getByText("Remove and lock the call").click();
  await ann.getByText("The guide has removed you").waitFor();
  await Promise.all([ann.reload(), bob.reload()]);
  const tab = await secondTab(ann);
  for (const page of [ann, tab]) await page.getByText("The guide has removed you").waitFor();
  await Promise.all([settled(bob), bob.locator(".locked").waitFor()]);
  await Promise.all([tab.close(), bob.close()]);
  await pressOn(guide, "Ann", "Let back in");
  await settled(ann);

  const [cy, dee] = [await join("name=Cyril"), await join("name=Dee")];
  await dee.getByText("This call is locked").waitFor();
  await pressOn(guide, "Cyril", "Decline");
  await cy.getByText("You were not let in").waitFor();
  await cy.reload();
  await cy.getByText("You were not let in").waitFor();
  await pressOn(guide, "Cyril", "Let back in");
  await settled(cy);
  expect(await dee.evaluate(() => viewer.status)).toBe("locked");
  await guide.getByRole("button", { name: "Locked" }).click();
  await settled(dee);
  await pressOn(guide, "Cyril", "Remove");
  await guide.getByText("Only remove").click();
  await cy.getByText("The guide has removed you").waitFor();
});

test("in a large call the guide finds any seat, by paging or by name or number", async () => {
  const { cluster, guide, join } = await startCall();
  const crowd = Array.from({ length: 55 }, () => cluster.run("watch", "--call", "hall"));
  onTestFinished(async () => void (await Promise.all(crowd.map((it) => it.stop()))));
  await guide.getByText(/^5[56] in all$/).waitFor();
  const page = await join("name=Zoë");
  await page.waitForFunction(() => viewer.room.view);
  const number = `#${String(await page.evaluate(() => viewer.room.view?.you)).slice(-4)}`;
  await guide.getByRole("button", { name: "Next" }).click();
  await guide.getByRole("button", { name: "Previous" }).waitFor();
  expect(await guide.getByRole("listitem").count()).toBeLessThan(10);
  for (const [query, found] of [
    [number, 1],
    ["nobody", 0],
    ["zoË", 1],
  ] as const) {
    await guide.getByRole("searchbox").fill(query);
    await guide.getByText(`${found} found`).waitFor();
    expect(await rowOf(guide, "Zoë").count()).toBe(found);
  }
  await pressOn(guide, "Zoë", "Remove");
  await guide.getByText("Only remove").click();
  await page.getByText("The guide has removed you").waitFor();
});
