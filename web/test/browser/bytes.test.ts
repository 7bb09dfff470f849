/** What a browser is sent of a thin camera: its own stream, or tiles within a budget. */

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { linkOf, Site } from "./site";

/** Noisy stripes of colour at 250 kbit/s, which cost more as tiles. */
const CAMERA =
  "-re -f lavfi -i smptehdbars=s=768x384:r=15,noise=alls=14:allf=t -c:v libx264 -preset veryfast " +
  "-tune zerolatency -pix_fmt yuv420p -g 15 -b:v 250k -maxrate 250k -bufsize 200k";
const BUDGET_MBPS = 0.24;
const ETHERNET_HEADER_BYTES = 14;

/** How many bytes of IP packets have reached the host of a process. The browser is on the camera's. */
function receivedBytes(pid: number | undefined): number {
  const table = readFileSync(`/proc/${pid}/net/dev`, "utf8");
  const [, bytes, packets] = table.match(/lan: *(\d+) +(\d+)/) ?? [];
  return Number(bytes) - ETHERNET_HEADER_BYTES * Number(packets);
}

/** The colours at a few points of the next picture that is drawn, and is or is not the camera's own. */
function colours(page: Page, isOriginal: boolean): Promise<number[]> {
  return page.evaluate((isOriginal) => {
    const gl = viewer.canvas.getContext("webgl2") as WebGL2RenderingContext;
    const at = ([across, up]: number[]) => {
      const [x, y] = [gl.drawingBufferWidth * Number(across), gl.drawingBufferHeight * Number(up)];
      const pixels = new Uint8Array(16 * 16 * 4);
      gl.readPixels(x, y, 16, 16, gl.RGBA, gl.UNSIGNED_BYTE, pixels);
      const channel = (nth: number) => pixels.filter((_, index) => index % 4 === nth);
      return [0, 1, 2].map((nth) => channel(nth).reduce((sum, it) => sum + it, 0) / 256);
    };
    const points = [0.05, 0.5, 0.9].flatMap((across) => [0.05, 0.8].map((up) => [across, up]));
    return new Promise<number[]>((resolve) => {
      const isWanted = () => viewer.showsOriginal === isOriginal && viewer.levels.size > 0;
      viewer.on("draw", () => isWanted() && resolve(points.flatMap(at)));
    });
  }, isOriginal);
}

test("a browser changes over to the camera's own stream, and back to tiles within a budget", async () => {
  const site = await Site.start("--keep-size");
  onTestFinished(() => site.stop());
  const owner = await site.makeCall("Thin");
  const guide = await site.open(await linkOf(owner, "Open"));
  const page = await site.open(await linkOf(guide, "Watch"));
  const camera = await site.push(guide, "RTMP", CAMERA, { stdio: "ignore" });
  await guide.close();
  const original = await colours(page, true);

  const saved = owner.waitForResponse((response) => response.request().method() === "PATCH");
  await owner.locator("input[name=max_mbps]").fill(String(BUDGET_MBPS));
  await owner.locator("input[name=max_mbps]").blur();
  expect((await (await saved).json()).max_mbps).toBe(BUDGET_MBPS);
  await owner.close();
  const tiled = await colours(page, false);
  expect(Math.max(...original) - Math.min(...original)).toBeGreaterThan(100);
  for (const [index, value] of tiled.entries())
    expect(Math.abs(value - Number(original[index]))).toBeLessThan(25);

  // This counts every packet with its IP header, and the camera's acknowledgements too.
  const [beganMs, before] = [performance.now(), receivedBytes(camera.pid)];
  await sleep(10_000);
  const bytes = receivedBytes(camera.pid) - before;
  const mbps = (8 * bytes) / (performance.now() - beganMs) / 1000;
  expect(mbps).toBeGreaterThan(0.3 * BUDGET_MBPS);
  expect(mbps).toBeLessThan(BUDGET_MBPS);
  expect(await page.evaluate(() => [viewer.status, viewer.showsOriginal])).toEqual(["live", false]);
});
