/** The player as its user meets it: its messages, its controls and its sound. */

import type { Browser } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import { Cluster, launch, openPage, SMALL, settled } from "./harness";

let browser: Browser;
let cluster: Cluster;

beforeAll(async () => {
  [browser, cluster] = await Promise.all([launch(), Cluster.start()]);
  cluster.publish("hall", ...SMALL);
});
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));
afterAll(() => Promise.all([browser.close(), cluster.stop()]));

test("it says when it waits for the camera and when the call has ended, and follows a new take", async () => {
  const page = await openPage(browser, cluster.link("later"));
  await page.getByText("Waiting for the camera").waitFor();
  for (const grid of ["8x4", "4x2"]) {
    const camera = cluster.publish("later", "--grid", grid, ...SMALL);
    await page.waitForFunction(() => viewer.status === "live" && viewer.levels.size > 0);
    await page.getByRole("status").waitFor({ state: "hidden" });
    await camera.stop();
    await page.getByText("The call has ended").waitFor();
  }
});

test("while it waits it animates nothing that must be painted anew, which would block the page", async () => {
  const page = await openPage(browser, cluster.link("never"));
  await page.getByText("Waiting for the camera").waitFor();
  const animated = await page.getByRole("status").evaluate((notice) =>
    notice.getAnimations({ subtree: true }).flatMap(({ effect }) => {
      const [{ offset, computedOffset, easing, composite, ...properties } = {}] = (
        effect as KeyframeEffect
      ).getKeyframes();
      return Object.keys(properties);
    }),
  );
  expect(animated).toEqual(["opacity"]);
});

test("it says when the link is lost, and heals by itself", async () => {
  const page = await openPage(browser, cluster.link("hall"));
  await settled(page);
  const signal = (name: string) => cluster.relays.map(({ pid }) => process.kill(pid, name));
  signal("SIGSTOP");
  await page
    .getByText("Connection lost")
    .waitFor()
    .finally(() => signal("SIGCONT"));
  await settled(page);
});

test("it says when the browser is not supported, and when the link is wrong", async () => {
  const prepare = () => void Reflect.deleteProperty(globalThis, "VideoDecoder");
  const old = await openPage(browser, cluster.link("hall"), { prepare });
  await old.getByText("This browser is not supported").waitFor();
  for (const link of [cluster.link("../hall"), cluster.link("hall").slice(0, -4)]) {
    await (await openPage(browser, link)).getByText("This link does not work").waitFor();
  }
});

test("without a link, the page asks for the call and the token", async () => {
  const { origin, hash } = new URL(cluster.link("hall"));
  const page = await openPage(browser, origin);
  await page.getByLabel("Call").fill("hall");
  await page.getByLabel("Token").fill(hash.replace("#token=", ""));
  await page.getByRole("button", { name: "Watch" }).click();
  await page.waitForURL(/call=hall/);
  await settled(page);
});

test("it says when the call is full", async () => {
  const narrow = await Cluster.start("--egress-mbps", "1");
  onTestFinished(() => narrow.stop());
  narrow.publish("hall", "--synthetic", "still", "--grid", "1x1", "--top-mbps", "120");
  for (let admitted = 0; ; admitted++) {
    expect(admitted, "one base is more than a relay can send").toBeLessThanOrEqual(3);
    const page = await openPage(browser, narrow.link("hall"));
    await page.waitForFunction(() => viewer.take || viewer.status === "full");
    if (await page.getByText("This call is full").isVisible()) break;
  }
});

test("mouse, wheel, keys and buttons steer it, and the overlay is off until asked for", async () => {
  const page = await openPage(browser, cluster.link("hall"));
  await settled(page);
  await page.mouse.move(400, 150);
  await page.mouse.down();
  await page.mouse.move(300, 200);
  await page.waitForFunction(() => viewer.eye.gaze.yawDeg > 15 && viewer.eye.gaze.pitchDeg > 5);
  await page.mouse.up();
  await page.mouse.wheel(0, -300);
  await page.waitForFunction(() => viewer.eye.fov[0] < 80);
  await page.keyboard.down("ArrowDown");
  await page.waitForFunction(() => viewer.eye.gaze.pitchDeg === -90);
  await page.keyboard.up("ArrowDown");

  expect(await page.getByText("Last turn sharp in").isVisible()).toBe(false);
  await page.keyboard.press("i");
  await page.getByText(/^\d+ ms|over 2 s$/).waitFor();
  await page
    .getByText(/^\d at 127.0.0.1/)
    .first()
    .waitFor();
  await page.getByText(/^[1-9][\d.]* Mbit\/s$/).waitFor();
  await page.getByTitle("Full screen").click();
  await page.waitForFunction(() => document.fullscreenElement);
});

test("on a phone, two fingers zoom, and the sensors steer it once they are turned on", async () => {
  const page = await openPage(browser, cluster.link("hall"), { hasTouch: true });
  await settled(page);
  const screen = await page.context().newCDPSession(page);
  for (const [type, spread] of [
    ["touchStart", 40],
    ["touchMove", 80],
    ["touchEnd", 80],
  ] as const) {
    const touchPoints = [-1, 1].map((side, id) => ({ x: 280 + side * spread, y: 150, id: id + 1 }));
    await screen.send("Input.dispatchTouchEvent", { type, touchPoints });
  }
  await page.waitForFunction(() => Math.abs(viewer.eye.fov[0] - 45) < 1);

  await page.getByTitle("Look by moving the phone").dispatchEvent("click");
  await page.waitForFunction(() => {
    const before = viewer.eye.gaze.yawDeg;
    for (const alpha of [10, 50]) {
      dispatchEvent(
        new DeviceOrientationEvent("deviceorientation", { alpha, beta: 110, gamma: 0 }),
      );
    }
    const { yawDeg, pitchDeg } = viewer.eye.gaze;
    return Math.abs(yawDeg - before + 40) < 0.1 && Math.abs(pitchDeg - 20) < 0.1;
  });
});

declare global {
  /** For each packet of sound that was played: its loudest sample, when it starts and how long it is. */
  var played: { peak: number; startS: number; spanS: number }[];
}

test.each([
  ["auto", "the browser's"],
  ["shortest", "the browser's"],
  ["auto", "its own"],
])(
  "with the delay %s and %s decoder it plays sound, each packet joined to the last",
  async (delay, decoder) => {
    const prepare = () => {
      globalThis.played = [];
      const { start } = AudioBufferSourceNode.prototype;
      AudioBufferSourceNode.prototype.start = function (startS = 0) {
        played.push({
          peak: Math.max(...(this.buffer?.getChannelData(0) ?? [])),
          startS,
          spanS: this.buffer?.duration ?? 0,
        });
        start.call(this, startS);
      };
    };
    const page = await openPage(browser, cluster.link("hall", `delay=${delay}`), { prepare });
    if (decoder === "its own") await page.evaluate("delete globalThis.AudioDecoder");
    await page.getByTitle("Sound").click();
    await page.waitForFunction(() => {
      const joined = played.filter(
        (it, i) =>
          Math.abs(it.startS - (played[i - 1]?.startS ?? 0) - (played[i - 1]?.spanS ?? 0)) < 1e-6,
      );
      return joined.length > 100 && joined.some(({ peak }) => peak > 0.01);
    });
  },
);
