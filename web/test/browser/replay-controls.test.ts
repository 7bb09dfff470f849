/** What one hears of a recording, and its controls on a desk and on a phone. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import {
  Cluster,
  FAKE_MICROPHONE,
  isUncovered,
  launch,
  openPage,
  PHONE,
  settled,
  stopTimers,
} from "./harness";
import {
  ask,
  closePages,
  FPS,
  openReplay,
  RECORDED,
  record,
  recordedFor,
  recordingOf,
  showsSharp,
} from "./replays";

declare global {
  /** Each piece of sound that a page has played. */
  var pieces: { channels: number; peak: number; startS: number; spanS: number }[];
}

let browser: Browser;
let cluster: Cluster;
let id: number;
const link = (settings = "") => cluster.link("hall", `recording=${id}&${settings}`);

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(undefined, FAKE_MICROPHONE), Cluster.start()]);
  id = await record(cluster, "hall", 14);
});
afterEach(() => closePages(browser));
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

/** Runs in the page. */
function notePieces(): void {
  globalThis.pieces = [];
  const { start } = AudioBufferSourceNode.prototype;
  AudioBufferSourceNode.prototype.start = function (startS = 0) {
    const { numberOfChannels: channels = 0, duration: spanS = 0 } = this.buffer ?? {};
    const peak = Math.max(...(this.buffer?.getChannelData(0) ?? []));
    pieces.push({ channels, peak, startS, spanS });
    start.call(this, startS);
  };
}

/** Plays a paused recording to its end, with the sound on. */
async function listenTo(page: Page) {
  await page.getByTitle("Sound").click();
  await page.getByTitle("Play or pause").click();
  await page.waitForFunction(() => replay.ended);
  return page.evaluate(() => pieces);
}

test("a snapshot is named by the date of its frame", async () => {
  const page = await openReplay(browser, link("paused&at=6"));
  await showsSharp(page, 6 * FPS);
  const [download, filmed] = await Promise.all([
    page.waitForEvent("download"),
    page.evaluate(() => {
      // On a busy machine the camera may have stalled, which makes its later frames later.
      const start = { atS: 0, filmedMs: replay.takes[0]?.beganMs ?? 0 };
      const { atS, filmedMs } = replay.restarts.findLast((it) => it.atS <= 6) ?? start;
      return new Date(Math.round(filmedMs + 1000 * (6 - atS))).toLocaleString("sv");
    }),
    page.keyboard.press("p"),
  ]);
  expect(download.suggestedFilename()).toBe(`hall ${filmed.replaceAll(":", ".")}.jpg`);
});

test.each([1, 2])("at speed %d it plays sound, each piece joined to the last", async (speed) => {
  const page = await openReplay(browser, link("paused&at=6"), { prepare: notePieces });
  await showsSharp(page, 6 * FPS);
  if (speed === 2) await page.keyboard.press("x");
  const heard = await listenTo(page);
  const endOf = (nth: number) => (heard[nth]?.startS ?? 0) + (heard[nth]?.spanS ?? 0);
  const joined = heard.filter((it, nth) => Math.abs(it.startS - endOf(nth - 1)) < 1e-6);
  expect(joined.length).toBeGreaterThan(50);
  expect(joined.some(({ peak }) => peak > 0.01)).toBe(true);
  expect(heard.reduce((sum, it) => sum + it.spanS, 0)).toBeLessThan(
    ((await page.evaluate(() => replay.duration)) - 5.5) / speed,
  );
});

test("what a viewer said in the call is heard in its recording", async () => {
  const camera = cluster.publish("talk", ...RECORDED);
  const speaker = await openPage(browser, cluster.link("talk", "name=Ann"));
  await settled(speaker);
  await speaker.getByTitle("Microphone").click();
  const fromS = await recordedFor(cluster, "talk", 1);
  await recordedFor(cluster, "talk", fromS + 6);
  await Promise.all([camera.stop(), speaker.close()]);
  const settings = `recording=${(await recordingOf(cluster, "talk")).id}&paused&at=${fromS}`;
  const page = await openReplay(browser, cluster.link("talk", settings), { prepare: notePieces });
  const voices = (await listenTo(page)).filter(({ channels }) => channels === 1);
  expect(voices.some(({ peak }) => peak > 0.01)).toBe(true);
});

test("a link to a moment opens at its frame and in its direction", async () => {
  const page = await openReplay(browser, link("paused"));
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await showsSharp(page, 0);
  await page.keyboard.press("l");
  await page.keyboard.press(".");
  await page.evaluate(() => viewer.eye.turn(130, 3));
  await showsSharp(page, 101);
  await page.keyboard.press("c");
  await page.getByText("A link to 0:10 and this direction is copied.").waitFor();
  const other = await openReplay(
    browser,
    await page.evaluate(() => navigator.clipboard.readText()),
  );
  await showsSharp(other, 101);
  const { yawDeg, pitchDeg } = await other.evaluate(() => viewer.eye.gaze);
  expect([yawDeg, pitchDeg].map(Math.round)).toEqual([130, 3]);
});

test("another site plays it by the attribute and a shared token, under the guide's policy", async () => {
  const relay = new URL(link()).origin;
  const { token } = await ask(cluster, "POST", `recordings/hall/${id}/shares`, {});
  const html = `<script type="module" src="${relay}/panorelay.js"></script>
    <panorelay-viewer relay="${relay}" call="hall" token="${token}" recording="${id}" at="4.2" paused>`;
  const relays = ["http", "https", "ws"].map((scheme) => `${scheme}://127.0.0.1:*`).join(" ");
  const policy = `default-src 'none'; script-src ${relay} 'wasm-unsafe-eval'; worker-src blob:; connect-src ${relays}; require-trusted-types-for 'script'; trusted-types panorelay`;
  const headers = { "content-type": "text/html", "content-security-policy": policy };
  const site = createServer((_, answer) => answer.writeHead(200, headers).end(html));
  onTestFinished(() => void site.close());
  await once(site.listen(0, "127.0.0.1"), "listening");
  const page = await openReplay(
    browser,
    `http://localhost:${(site.address() as AddressInfo).port}`,
  );
  await showsSharp(page, 42);
  await page.getByTitle("One frame on").click();
  await showsSharp(page, 43);
});

test("on a phone every control is in reach, and a tap on the time line seeks", async () => {
  const page = await openReplay(browser, link("paused"), { hasTouch: true, viewport: PHONE });
  await showsSharp(page, 0);
  await stopTimers(page);
  await page.locator("canvas").first().tap();
  for (const control of await page.locator("button:visible, input:visible").all())
    await expect.poll(() => isUncovered(control)).toBe(true);
  await page.getByRole("slider", { name: "Time" }).tap();
  const frame = Math.round(FPS * (await page.evaluate(() => replay.currentTime)));
  const middle = (FPS * (await page.evaluate(() => replay.duration))) / 2;
  expect(Math.abs(frame - middle)).toBeLessThan(5);
  await showsSharp(page, frame);
});

test("takes follow one another on the time line, with a mark between them", async () => {
  const first = cluster.publish("twice", ...RECORDED);
  const firstS = await recordedFor(cluster, "twice", 3);
  first.signal("SIGKILL");
  await sleep(1000);
  const second = cluster.publish("twice", ...RECORDED);
  await recordedFor(cluster, "twice", firstS + 4);
  await second.stop();
  const settings = `recording=${(await recordingOf(cluster, "twice")).id}&paused`;
  const page = await openReplay(browser, cluster.link("twice", settings));
  await showsSharp(page, 0);
  expect(await page.locator(".marks .take").count()).toBe(1);
  await stopTimers(page);
  await page.keyboard.press("Space");
  await page.waitForFunction(() => replay.currentTime > Number(replay.takes[1]?.startS));
  await page.keyboard.press("Space");
  await page.evaluate("replay.currentTime = replay.takes[1].startS + 1");
  await showsSharp(page, FPS);
});
