/** What the tests of replay share. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { expect } from "vitest";
import type { Replay } from "../../src";
import { type Cluster, openPage, PATIENCE_MS } from "./harness";
import { startProbe } from "./probe";

/** A camera that records, and is just fine enough for the stamps of its base to be read. */
export const RECORDED = "--record=top --stamp --width 1536 --keep-size --fps 10 --top-mbps 8".split(
  " ",
);
/** Its frame rate. */
export const FPS = 10;

declare global {
  /** The viewer of a page that {@link openReplay} opened. */
  const replay: Replay;
}

/** Records at least so many seconds with stamps, and returns the id of the call's recording. */
export async function record(cluster: Cluster, call: string, seconds: number) {
  const camera = cluster.publish(call, ...RECORDED);
  await recordedFor(cluster, call, seconds);
  await camera.stop();
  while (!(await recordingOf(cluster, call))?.ended) await sleep(300);
  return (await recordingOf(cluster, call)).id as number;
}

export async function recordingOf(cluster: Cluster, call: string) {
  const { recordings } = await ask(cluster, "GET", `recordings?call=${call}`);
  return recordings[0];
}

/** Waits until a call's recording is at least so long, and returns its length. */
export async function recordedFor(cluster: Cluster, call: string, seconds: number) {
  for (; ; await sleep(300)) {
    const lengthS: number = (await recordingOf(cluster, call))?.seconds;
    if (lengthS >= seconds) return lengthS;
  }
}

/** Makes a request of the API, as the owner. */
export async function ask(cluster: Cluster, method: string, path: string, body?: object) {
  const { origin, hash } = new URL(cluster.link(""));
  const headers = { Authorization: `Bearer ${hash.slice(7)}`, "Content-Type": "application/json" };
  const answer = await fetch(`${origin}/api/${path}`, {
    method,
    headers,
    body: JSON.stringify(body),
  });
  expect(answer.ok, await answer.clone().text()).toBe(true);
  return answer.json().catch(() => undefined);
}

/** Opens a link, and reads the stamps of every screen that it draws. */
export async function openReplay(...given: Parameters<typeof openPage>): Promise<Page> {
  const page = await openPage(...given);
  await page.evaluate('Object.defineProperty(globalThis, "replay", { get: () => viewer }), 0');
  await page.waitForFunction(() => viewer?.status === "live");
  await startProbe(page);
  // A picture that stands may have been drawn already.
  await page.evaluate(() => viewer.eye.turn(0.01, 0));
  return page;
}

/** Waits until every stamp on the screen is of this frame, at the top level. */
export async function showsSharp(page: Page, frame: number): Promise<void> {
  const seen = () =>
    page.evaluate(() => {
      const shot = shots.at(-1);
      const stamps = shot?.yawDeg === viewer.eye.gaze.yawDeg ? shot.stamps : [];
      return [...new Set(stamps.map((it) => `${it.legible && it.frame} at ${it.quality}`))];
    });
  await expect.poll(seen, { timeout: PATIENCE_MS }).toEqual([`${frame} at 3`]);
}

export const seek = (page: Page, frame: number) =>
  page.evaluate(`replay.currentTime = ${frame / FPS}`);

/** The frame of each screen since the last call, without repeats. No screen may mix two. */
export async function framesShown(page: Page): Promise<number[]> {
  const screens = await page.evaluate(() => shots.splice(0).map((shot) => shot.stamps));
  const frames = screens.flatMap((stamps) => {
    const seen = [...new Set(stamps.filter((it) => it.legible).map((it) => it.frame))];
    expect(seen.length, `one screen has frames ${seen}`).toBeLessThanOrEqual(1);
    return seen;
  });
  return frames.filter((frame, nth) => frame !== frames[nth - 1]);
}

export const closePages = (browser: Browser) =>
  Promise.all(browser.contexts().map((context) => context.close()));
