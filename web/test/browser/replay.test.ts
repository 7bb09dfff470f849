/** Playing a recording, judged by the pixels. */

import type { Browser } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, test } from "vitest";
import { Cluster, launch } from "./harness";
import { closePages, FPS, framesShown, openReplay, record, seek, showsSharp } from "./replays";

const FRAMES = 140;

let browser: Browser;
let cluster: Cluster;
let id: number;
const link = (settings = "") => cluster.link("hall", `recording=${id}&${settings}`);

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(), Cluster.start()]);
  id = await record(cluster, "hall", FRAMES / FPS);
});
afterEach(() => closePages(browser));
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

test.each(["webtransport", "websocket"])(
  "by %s each seek shows its own frame and no other, and that becomes sharp wherever one looks",
  async (transport) => {
    const page = await openReplay(browser, link(`paused&transport=${transport}`));
    await showsSharp(page, 0);
    for (const frame of [97, 3, 40, 39, 41, FRAMES - 1, 66]) {
      await framesShown(page);
      await seek(page, frame);
      await showsSharp(page, frame);
      await page.evaluate(() => viewer.eye.turn(130, 0));
      await showsSharp(page, frame);
      expect((await framesShown(page)).slice(-2)).toContain(frame);
    }
  },
);

test("it plays to the end in order, pauses, steps, and starts again", async () => {
  const page = await openReplay(browser, link("paused&at=9"));
  await showsSharp(page, 90);
  for (const [key, frame] of [
    [".", 91],
    [".", 92],
    [",", 91],
  ] as const) {
    await page.keyboard.press(key);
    await showsSharp(page, frame);
  }
  await framesShown(page);
  await page.keyboard.press("Space");
  await page.waitForFunction(() => replay.ended);
  await showsSharp(page, Math.round(FPS * (await page.evaluate(() => replay.duration))) - 1);
  const frames = await framesShown(page);
  expect(frames).toEqual(frames.toSorted((a, b) => a - b));
  expect(frames.length).toBeGreaterThan(5);
  await page.getByTitle("Play or pause").click();
  await page.waitForFunction(() => replay.currentTime > 1 && replay.currentTime < 9);
});

test("a short seek takes the sound along", async () => {
  const page = await openReplay(browser, link("paused"));
  await showsSharp(page, 0);
  const outputs = await page.evaluateHandle(() => {
    const [open, { connect, disconnect }] = [new Set<AudioNode>(), GainNode.prototype];
    Object.assign(GainNode.prototype, {
      connect(this: GainNode, to: AudioNode) {
        open.add(this);
        return Reflect.apply(connect, this, [to]);
      },
      disconnect(this: GainNode) {
        open.delete(this);
        Reflect.apply(disconnect, this, []);
      },
    });
    return open;
  });
  await page.getByTitle("Sound").click();
  await page.getByTitle("Play or pause").click();
  const stillHeard = await page.waitForFunction((open) => {
    if (open.size === 0) return undefined;
    replay.currentTime += 0.2;
    return [open.size];
  }, outputs);
  expect(await stillHeard.jsonValue(), "sound from before the seek plays on").toEqual([0]);
  await page.waitForFunction((open) => open.size > 0, outputs);
});
