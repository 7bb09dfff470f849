/** WebXR, with Meta's emulator IWER in place of a headset. */

import { readFileSync } from "node:fs";
import type { XRDevice } from "iwer";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { tintOf } from "../../src/room/markers";
import { directionOf, dot, type Layout, type Vec3 } from "../../src/sphere";
import { axesOfPose, cameraOfEye, fovOfEyes } from "../../src/xr/pose";
import { Cluster, launch, openPage, settled } from "./harness";
import { colours, project, readStamps, type View } from "./stamps";

declare global {
  const headset: XRDevice;
}

const IWER = readFileSync(new URL("../../node_modules/iwer/build/iwer.min.js", import.meta.url));
/** Each eye gets half of the window: a square that is 90 degrees wide. */
const EMULATE = `() => { ${IWER}
  globalThis.headset = new IWER.XRDevice(IWER.metaQuest3, { stereoEnabled: true, fovy: Math.PI / 2 });
  headset.installRuntime({ forceInstall: true });
}`;

/** Turns the emulated head or its right hand. WebXR's rotations are counterclockwise. */
function turn(page: Page, what: "head" | "hand", yawDeg: number, pitchDeg: number, rollDeg = 0) {
  const half = (angleDeg: number) => [Math.sin(angleDeg / 114.5916), Math.cos(angleDeg / 114.5916)];
  const [sy = 0, cy = 0, sx = 0, cx = 0, sz = 0, cz = 0] = [-yawDeg, pitchDeg, -rollDeg].flatMap(
    half,
  );
  const quaternion = [
    sx * cy * cz + cx * sy * sz,
    cx * sy * cz - sx * cy * sz,
    cx * cy * sz - sx * sy * cz,
    cx * cy * cz + sx * sy * sz,
  ] as const;
  return page.evaluate(
    ([what, quaternion]) =>
      (what === "head" ? headset : headset.controllers.right)?.quaternion.set(...quaternion),
    [what, quaternion] as const,
  );
}

/** What the left and the right eye are shown next. */
function eyes(page: Page): Promise<string[]> {
  return page.evaluate(
    () =>
      new Promise<string[]>((resolve) => {
        let isDone = false;
        viewer.on("draw", () => {
          if (isDone) return;
          isDone = true;
          const [width, height] = [viewer.canvas.width / 2, viewer.canvas.height];
          const half = (left: number) => {
            const copy = Object.assign(document.createElement("canvas"), { width, height });
            copy.getContext("2d")?.drawImage(viewer.canvas, -left, 0);
            return copy.toDataURL();
          };
          resolve([0, width].map(half));
        });
      }),
  );
}

const looksAt = (page: Page, yawDeg: number, pitchDeg: number) =>
  page.waitForFunction(
    ([yaw = 0, pitch = 0]) =>
      Math.hypot(viewer.eye.gaze.yawDeg - yaw, viewer.eye.gaze.pitchDeg - pitch) < 1,
    [yawDeg, pitchDeg],
  );

test("a real eye's frustum, which the emulator lacks, is off its axis", () => {
  // From a tangent of -1.5 on the left to 0.5 on the right.
  const projection = [1, 0, 0, 0, 0, 1, 0, 0, -0.5, 0, -1, -1, 0, 0, -1, 0];
  const [x, , w] = cameraOfEye(axesOfPose([1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1], 0), projection);
  const across = (direction: Vec3) => dot(direction, x) / dot(direction, w);
  expect([across([-1.5, 0, 1]), across([0.5, 0, 1])]).toEqual([-1, 1]);
  expect(fovOfEyes([projection])).toEqual([expect.closeTo(112.62), 90]);
});

test("in a headset the head's pose is the gaze, and pointers and look here work", async () => {
  const [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  onTestFinished(() => browser.close().then(() => cluster.stop()));
  cluster.publish("hall", ..."--stamp --width 1536 --keep-size --fps 10 --top-mbps 8".split(" "));
  const viewport = { width: 800, height: 400 };
  const page = await openPage(browser, cluster.link("hall"), { prepare: EMULATE, viewport });
  const guide = await openPage(browser, cluster.link("hall", "guide&video=off&name=Gus"));
  await Promise.all([settled(page), settled(guide)]);
  const layout = (await page.evaluate(() => viewer.take?.layout)) as Layout;
  await page.getByTitle("Watch in a headset").click();
  await page.waitForFunction(() => viewer.inHeadset);

  const view: View = { yawDeg: 135, pitchDeg: 10, rollDeg: 25, slopes: [-1, 1, -1, 1] };
  await turn(page, "head", view.yawDeg, view.pitchDeg, view.rollDeg);
  await guide.waitForFunction(() =>
    viewer.room.view?.participants.some(({ gaze }) => gaze && Math.abs(gaze[0] - 135) < 2),
  );
  const isSharp = async () => {
    const images = await eyes(page);
    const stamps = await Promise.all(images.map((it) => readStamps(page, it, layout, view)));
    return stamps.map((it) => it.length > 1 && it.every((it) => it.legible && it.quality > 0));
  };
  await expect.poll(isSharp, { timeout: 60_000 }).toEqual([true, true]);

  // The ring around a pointer has a radius of 2.3 degrees, and its owner's colour.
  const guideId = await guide.evaluate(() => viewer.room.view?.you ?? 0);
  const ring = project(directionOf("erp", [0.5 + 145 / 360, 0.5 - 2.3 / 180]), view) ?? [];
  const hueOnRing = async () => {
    await guide.evaluate(() => viewer.room.point({ yawDeg: 145, pitchDeg: 0 }));
    const [[r = 0, g = 0, b = 0] = []] = await colours(page, (await eyes(page))[0] ?? "", [ring]);
    const hue = Math.atan2(Math.sqrt(3) * (g - b), 2 * r - g - b) * 57.29578;
    return (
      Math.max(r, g, b) - Math.min(r, g, b) > 100 &&
      Math.cos((hue - Number(tintOf(guideId).match(/[\d.]+/))) / 57.29578) > 0.98
    );
  };
  await expect.poll(hueOnRing, { timeout: 60_000 }).toBe(true);

  await guide.evaluate(() => viewer.room.lookHere({ yawDeg: -60, pitchDeg: 40 }));
  await looksAt(page, -60, 10);
  await turn(page, "head", 155, 0);
  await looksAt(page, -40, 0);

  await turn(page, "hand", 135, -20);
  await page.evaluate(() => headset.controllers.right?.updateButtonValue("trigger", 1));
  await guide.waitForFunction(() =>
    [...viewer.room.pointers.values()].some(
      (it) => Math.hypot(it.yawDeg + 60, it.pitchDeg + 20) < 1,
    ),
  );

  await page.evaluate(() => viewer.leaveHeadset());
  await page.waitForFunction(() => !viewer.inHeadset && viewer.eye.fov[1] < 60);
  await page.evaluate(() => new Promise((resolve) => viewer.on("draw", resolve)));
});

test("a headset shows the recording mark, 30 degrees above the gaze", async () => {
  const [cluster, browser] = await Promise.all([Cluster.start(), launch()]);
  onTestFinished(() => browser.close().then(() => cluster.stop()));
  cluster.publish("hall", ..."--record --width 768 --keep-size --fps 10".split(" "));
  const viewport = { width: 800, height: 400 };
  const page = await openPage(browser, cluster.link("hall"), { prepare: EMULATE, viewport });
  await page.getByTitle("Watch in a headset").click();
  await turn(page, "head", 90, 0);
  const view: View = { yawDeg: 90, pitchDeg: 0, rollDeg: 0, slopes: [-1, 1, -1, 1] };
  const dot = project(directionOf("erp", [0.75, 0.5 - 30 / 180]), view) ?? [];
  const colour = async () =>
    (await colours(page, (await eyes(page))[0] ?? "", [dot]))[0]?.slice(0, 3);
  await expect
    .poll(colour, { timeout: 60_000 })
    .toEqual([244, 63, 94].map((it) => expect.closeTo(it, -1)));
});
