/** The picture in WebKitGTK, which is the nearest to Safari that runs here. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import type { Layout } from "../../src/sphere";
import { startDisplay } from "../bench/browsers";
import { Cluster, PATIENCE_MS } from "./harness";
import { judgeShots } from "./judge-shots";
import { marksOf, record } from "./probe";

const STAMPED = ["--stamp", "--width", "1536", "--keep-size", "--fps", "5"];
/** Nothing else listens on this address, so a port that is held on another is free on it. */
const DRIVER_HOST = "127.0.0.9";
const patiently = { timeout: PATIENCE_MS, interval: 200 };

const cleanups: (() => unknown)[] = [];
let cluster: Cluster;
/** The URL of the WebDriver session. */
let session: string;

async function command(path: string, body: object, method = "POST") {
  const answer = await fetch(session + path, { method, body: JSON.stringify(body) });
  const { value } = await answer.json();
  if (!answer.ok) throw new Error(`${path}: ${value.error} ${value.message}`);
  return value;
}

const evaluate = <Arguments extends unknown[], Result>(
  script: (...args: Arguments) => Result,
  ...args: Arguments
): Promise<Result> => {
  const prelude = `globalThis.viewer = document.querySelector("panorelay-viewer")?.viewer`;
  return command("/execute/sync", { script: `${prelude}; return (${script})(...arguments)`, args });
};

const waitFor = (condition: () => unknown) => vi.waitUntil(() => evaluate(condition), patiently);

beforeAll(async () => {
  cluster = await Cluster.start();
  cleanups.push(() => cluster.stop());
  cluster.publish("hall", ...STAMPED);
  const [display, holder] = [await startDisplay(), createServer().listen(0, "127.0.0.1")];
  await once(holder, "listening");
  const { port } = holder.address() as AddressInfo;
  const flags = [`--host=${DRIVER_HOST}`, `--port=${port}`];
  const driver = spawn("WebKitWebDriver", flags, { env: display.env, stdio: "ignore" });
  cleanups.unshift(
    () => driver.kill(),
    display.stop,
    () => holder.close(),
  );
  await vi.waitFor(() => fetch(`http://${DRIVER_HOST}:${port}/status`), patiently);
  session = `http://${DRIVER_HOST}:${port}/session`;
  session += `/${(await command("", { capabilities: {} })).sessionId}`;
  cleanups.unshift(() => command("", {}, "DELETE"));
  await command("/url", { url: cluster.link("hall", "name=Ann") });
  await waitFor(() => viewer?.status === "live");
});

afterAll(async () => {
  for (const cleanup of cleanups) await cleanup();
});

test("WebKit is sharp before and after a turn, and no screen mixes two frames", async () => {
  await evaluate(record, marksOf((await evaluate(() => viewer.take?.layout)) as Layout));
  for (const yawDeg of [0, 180]) {
    const from = await evaluate((yawDeg) => {
      viewer.eye.turn(yawDeg, 0);
      return shots.length;
    }, yawDeg);
    const isSharp = (from: number) =>
      shots
        .slice(from)
        .filter(({ stamps }) => stamps.length > 0 && stamps.every((it) => it.quality > 0)).length >=
      15;
    await expect.poll(() => evaluate(isSharp, from), patiently).toBe(true);
  }
  judgeShots(await evaluate(() => shots));
});

test("WebKit takes a snapshot that shows the picture", async () => {
  const shades = await evaluate(async () => {
    const image = await createImageBitmap(await viewer.snapshot());
    const context = document.createElement("canvas").getContext("2d");
    context?.drawImage(image, 0, 0, 100, 100);
    return new Set(context?.getImageData(0, 0, 100, 100).data).size;
  });
  expect(shades).toBeGreaterThan(50);
});
