/**
 * Measures how soon Chromium has its picture back after its own link has been cut, and what a
 * relay's death costs it after that. `make measure-outages` runs it; `docs/guide/browser.md` explains it.
 */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Page } from "playwright-core";
import { Cluster, launch, openPage, Program, settled } from "./harness";

const ROUND_TRIP_MS = process.env.ROUND_TRIP_MS ?? "40";
const RUNS = Number(process.env.RUNS ?? 3);
/** Each is seconds. With a `+`, the viewer's edge dies meanwhile, and with two its standby too. */
const CUTS = (process.env.CUTS ?? "1 3 3+ 3++ 6 10 10+ 20 20+ 40 40+").split(" ");
/** More settings for the page, such as `transport=websocket`. */
const SETTINGS = process.env.SETTINGS ?? "";
/** Small, so that the link's script and a browser without a GPU have time to spare. */
const CAMERA = ["--width", "768", "--grid", "4x2", "--top-mbps", "2", "--keep-size"];
/** How long the picture is watched after the link is back, and after a kill. */
const WATCH_MS = 4000;

declare global {
  /** When each new frame was drawn. */
  var drawnMs: number[];
}

/** Runs in the page. */
function noteFrames(): void {
  let last = -1;
  globalThis.drawnMs = [];
  viewer.on("draw", ({ frame }) => {
    if (frame !== last) drawnMs.push(Date.now());
    last = frame;
  });
}

/** The longest wait for a new frame, from now until the picture has been back for a while. */
async function longestGapMs(page: Page): Promise<number> {
  const fromMs = Date.now();
  await page.waitForFunction((from) => (drawnMs.at(-1) ?? 0) > from, fromMs, { polling: 100 });
  await sleep(WATCH_MS);
  const times = await page.evaluate(
    (from) => [from, ...drawnMs.filter((atMs) => atMs > from), Date.now()],
    fromMs,
  );
  return Math.max(...times.map((atMs, index) => atMs - (times[index - 1] ?? atMs)));
}

async function trial(cut: string): Promise<string[]> {
  const [browser, cluster] = await Promise.all([launch(), Cluster.start("--relays", "4")]);
  const kill = (relay: number) => process.kill(Number(cluster.relays[relay]?.pid), "SIGKILL");
  try {
    cluster.publish("hall", ...CAMERA);
    const page = await openPage(browser, cluster.link("hall", SETTINGS));
    await settled(page);
    await page.evaluate(noteFrames);
    await sleep(2000 + 1000 * Math.random());
    const edge = await settled(page);
    const standby = await page.evaluate(() => Number(viewer.link.standby?.id));
    link.stdin.write("cut\n");
    if (cut.endsWith("+")) kill(edge);
    if (cut.endsWith("++")) kill(standby);
    await sleep(Number.parseFloat(cut) * 1000 * (1 + Math.random() / 10));
    link.stdin.write("mend\n");
    const backMs = await longestGapMs(page);
    const transport = await page.evaluate(() => viewer.link.transport);
    kill(await settled(page));
    return [`${backMs}`, `${transport}`, `${await longestGapMs(page)}`];
  } catch (error) {
    return [String(error).split("\n")[0] ?? "", "", ""];
  } finally {
    await Promise.all([browser.close(), cluster.stop()]);
  }
}

const script = fileURLToPath(new URL("../../../scripts/far_link.py", import.meta.url));
const link = spawn(script, [ROUND_TRIP_MS], { stdio: ["pipe", "pipe", "inherit"] });
await once(link.stdout, "data");
Program.runner = ["nsenter", `--target=${link.pid}`, "--net"];
console.log("| Cut, s | Longest gap once back, ms | Then by | Longest gap at a kill, ms |");
console.log("|---|---|---|---|");
for (const cut of CUTS) {
  const runs: string[][] = [];
  while (runs.length < RUNS) runs.push(await trial(cut));
  const columns = [0, 1, 2].map((column) => runs.map((run) => run[column]).join(", "));
  console.log(`| ${[cut, ...columns].join(" | ")} |`);
}
link.stdin.end();
