/**
 * Pushes a clip by SRT to `panorelay serve` over and over, as a recorded call, and says for each half minute
 * how many frames were tiled, saved and drawn by Chromium.
 *
 *     npx vite-node test/browser/endurance.ts CLIP MINUTES
 *
 * `scripts/tiler_cpu.py` makes a clip.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { linkOf, Site } from "./site";

const [clip, minutes = "5"] = process.argv.slice(2);

declare global {
  /** When each new frame was drawn, since this was last emptied. */
  var drawnMs: number[];
}

/** What the API says of a call's camera. */
interface CameraStatus {
  width: number;
  cores: number;
  frames: number;
  saved: number;
  dropped: number;
  behind_s: number;
  problem: string | null;
}

/** Runs in the viewer's page. */
function noteFrames(): void {
  let last = -1;
  globalThis.drawnMs = [];
  viewer.on("draw", ({ frame }) => {
    if (frame !== last) drawnMs.push(Date.now());
    last = frame;
  });
}

/** Runs in the owner's page. */
async function cameraStatus(token: string): Promise<CameraStatus> {
  const headers = { Authorization: `Bearer ${token}` };
  return (await (await fetch("/api/calls", { headers })).json()).calls[0].camera;
}

const site = await Site.start();
try {
  const token = String((await site.ownerLink()).split("=").at(-1));
  const owner = await site.makeCall("Endurance");
  const link = await linkOf(owner, "Watch");
  await site.push(owner, "SRT", `-re -stream_loop -1 -i ${clip} -c copy`, { stdio: "inherit" });
  const page = await site.open(link, { width: 640, height: 360 });
  await page.waitForFunction(() => viewer.status === "live");
  await page.evaluate(noteFrames);
  let [before, beforeMs] = [await owner.evaluate(cameraStatus, token), Date.now()];
  console.log("width cores | frames/s tiled, saved, drawn | longest gap, ms | behind, s | dropped");
  for (let half = 0; half < 2 * Number(minutes); half++) {
    await sleep(30_000);
    const [now, nowMs] = [await owner.evaluate(cameraStatus, token), Date.now()];
    const drawn = await page.evaluate(() =>
      drawnMs.splice(0, drawnMs.length, ...drawnMs.slice(-1)),
    );
    const counts = [now.frames - before.frames, now.saved - before.saved, drawn.length - 1];
    const rates = counts.map((count) => ((1000 * count) / (nowMs - beforeMs)).toFixed(1));
    const gap = Math.max(...drawn.map((atMs, index) => atMs - (drawn[index - 1] ?? atMs)));
    const cells = [`${now.width} ${now.cores.toFixed(1)}`, rates.join(" "), gap, now.behind_s];
    console.log([...cells, now.dropped].join(" | "), now.problem ?? "");
    [before, beforeMs] = [now, nowMs];
  }
} finally {
  await site.stop();
}
