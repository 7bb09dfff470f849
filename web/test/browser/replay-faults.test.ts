/** Replay beside a live call, and when relays or recordings go away. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect, test } from "vitest";
import { Cluster, launch, openPage, settled } from "./harness";
import { startProbe } from "./probe";
import {
  ask,
  closePages,
  FPS,
  framesShown,
  openReplay,
  RECORDED,
  record,
  recordedFor,
  seek,
  showsSharp,
} from "./replays";

let browser: Browser;
let cluster: Cluster;

beforeAll(async () => {
  browser = await launch();
});
beforeEach(async () => {
  cluster = await Cluster.start();
});
afterEach(() => Promise.all([closePages(browser), cluster.stop()]));
afterAll(() => browser.close());

/** Joins a call that has been recorded for 4 s, stays as long again, and goes back as far as it may. */
async function goBack(token?: string) {
  cluster.publish("hall", ...RECORDED);
  await recordedFor(cluster, "hall", 4);
  const page = await openReplay(browser, cluster.link("hall", "", token));
  await settled(page);
  const joinedS = await recordedFor(cluster, "hall", 4);
  await recordedFor(cluster, "hall", joinedS + 4);
  await page.locator("#back").click();
  await page.waitForFunction(() => replay?.duration >= 4 && !replay.loading);
  await startProbe(page);
  await page.keyboard.press("Space");
  await page.keyboard.press("Home");
  return { page, joinedS };
}

test("a guide goes back to the start, and `status` counts it", async () => {
  const { page } = await goBack();
  await showsSharp(page, 0);
  await cluster.run("status").printed(/Replays: \d/);
});

test("a viewer goes back in a live call to where it came in, and returns", async () => {
  const { page, joinedS } = await goBack(cluster.sharedToken);
  const earliestS = await page.evaluate(() => Number(replay.gaps[0]?.endS));
  expect(earliestS).toBeGreaterThan(3.5);
  expect(earliestS).toBeLessThan(joinedS + 3.5);
  await showsSharp(page, Math.round(earliestS * FPS));

  const grownS = 3 + (await page.evaluate(() => replay.duration));
  await page.waitForFunction((grownS) => replay.duration > grownS, grownS);
  await page.keyboard.press("b");
  await page.waitForFunction(() => viewer?.status === "live" && !("duration" in viewer));
  await startProbe(page);
  await page.waitForFunction(() => shots.length > 3);
  expect(Math.min(...(await framesShown(page)))).toBeGreaterThan((grownS - 1) * FPS);
});

test("a viewer who has gone back is still in the call, and can be put out of it", async () => {
  cluster.publish("hall", ...RECORDED);
  const guide = await openPage(browser, cluster.link("hall", "guide&video=off"));
  const page = await openReplay(browser, cluster.link("hall", "name=Ann", cluster.sharedToken));
  await recordedFor(cluster, "hall", 2);
  const ann = await (await page.waitForFunction(() => viewer.room.view)).jsonValue();
  await page.locator("#back").click();
  await page.waitForFunction(() => replay?.duration > 0 && !replay.loading);
  await guide.evaluate((id) => viewer.room.rule(id, "removed"), Number(ann?.you));
  await page.waitForFunction(() => viewer.status === "removed");
});

test("the guide sees who has gone back, and that viewer is told of a look here without being turned", async () => {
  cluster.publish("hall", ...RECORDED);
  const guide = await openPage(browser, cluster.link("hall", "guide&video=off"));
  const page = await openReplay(browser, cluster.link("hall", "name=Ann", cluster.sharedToken));
  await recordedFor(cluster, "hall", 2);
  await page.locator("#back").click();
  await page.waitForFunction(() => replay?.duration > 0 && !replay.loading);
  await guide.getByText("gone back").waitFor();
  // A signal is not sent again if it is lost.
  await guide.evaluate("setInterval(() => viewer.room.lookHere({ yawDeg: 90, pitchDeg: 0 }), 500)");
  await page.getByText("The guide is showing something").waitFor();
  expect(await page.evaluate(() => replay.eye.gaze.yawDeg)).toBeCloseTo(0, 0);
  await page.keyboard.press("b");
  await guide.getByText("gone back").waitFor({ state: "detached" });
  await page.waitForFunction(() => Math.abs(viewer?.eye.gaze.yawDeg - 90) < 1);
});

test("when its relay dies it goes on from where it was, by another", async () => {
  const id = await record(cluster, "hall", 12);
  const page = await openReplay(browser, cluster.link("hall", `recording=${id}&paused`));
  const dead = await settled(page);
  await page.keyboard.press("Space");
  await page.waitForFunction(() => replay.currentTime > 1);
  process.kill(cluster.relays[dead]?.pid ?? Number.NaN, "SIGKILL");
  await page.waitForFunction(() => replay.ended);
  expect(await page.evaluate(() => viewer.link.relay?.id)).not.toBe(dead);
  const frames = await framesShown(page);
  expect(frames).toEqual(frames.toSorted((a, b) => a - b));
  await page.evaluate("replay.paused = true");
  await seek(page, 37);
  await showsSharp(page, 37);
});

test("deleting a recording ends its replays", async () => {
  const id = await record(cluster, "hall", 3);
  const page = await openReplay(browser, cluster.link("hall", `recording=${id}&paused`));
  await showsSharp(page, 0);
  await ask(cluster, "DELETE", `recordings/hall/${id}`);
  await page.getByText("This recording is gone").waitFor();
});

test("on a link that is thinner than the base it plays in fits, and skips nothing", async () => {
  const id = await record(cluster, "hall", 6);
  const page = await openReplay(browser, cluster.link("hall", `recording=${id}&paused`));
  await showsSharp(page, 0);
  const played = await page.evaluateHandle((fps) => {
    const frames = new Set<number>();
    replay.on("time", () => frames.add(Math.round(replay.currentTime * fps)));
    viewer.throttle((0.9 * Number(viewer.take?.baseRate)) / 1e6);
    replay.paused = false;
    return frames;
  }, FPS);
  await page.waitForFunction(() => replay.currentTime >= 5);
  const frames = await played.evaluate((it) => [...it]);
  expect(frames).toEqual([...frames.keys()]);
});

test("a paused replay is live again after an outage, and stays so", async () => {
  const id = await record(cluster, "hall", 3);
  const page = await openReplay(browser, cluster.link("hall", `recording=${id}&paused`));
  await showsSharp(page, 0);
  try {
    for (const { pid } of cluster.relays) process.kill(pid, "SIGSTOP");
    await page.getByText("Connection lost").waitFor();
  } finally {
    for (const { pid } of cluster.relays) process.kill(pid, "SIGCONT");
  }
  await settled(page);
  const statuses = await page.evaluateHandle(() => {
    const seen: string[] = [];
    viewer.on("change", () => seen.push(viewer.status));
    return seen;
  });
  // A device is given up on after 8 s without a new picture.
  await sleep(12_000);
  expect(await statuses.jsonValue()).not.toContain("broken");
  await page.getByTitle("Play or pause").waitFor();
});

test("a paused picture is drawn again once its canvas is restored", async () => {
  const id = await record(cluster, "hall", 3);
  const page = await openReplay(browser, cluster.link("hall", `recording=${id}&paused&at=1`));
  await showsSharp(page, FPS);
  await page.evaluate(async () => {
    const { canvas } = viewer;
    const loss = canvas.getContext("webgl2")?.getExtension("WEBGL_lose_context");
    canvas.addEventListener("webglcontextlost", () =>
      setTimeout(() => loss?.restoreContext(), 2000),
    );
    loss?.loseContext();
    await new Promise((it) => canvas.addEventListener("webglcontextrestored", it));
    shots.length = 0;
  });
  await showsSharp(page, FPS);
});
