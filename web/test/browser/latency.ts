/**
 * Measures glass to glass: a clock is painted into a camera's picture, pushed to `panorelay serve`,
 * and read back from what Chromium draws. `make measure-latency` runs it.
 */

import type { ChildProcess } from "node:child_process";
import { randomBytes } from "node:crypto";
import type { Writable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { linkOf, Site } from "./site";
import { longestGap, percentile, readSquares, SQUARE_DEG } from "./squares";

const WIDTH = Number(process.env.WIDTH ?? 1920);
const PROTOCOLS = (process.env.PROTOCOLS ?? "RTMP RTMPS SRT").split(" ");
const HAS_SOUND = process.env.SOUND !== "no";
/** The camera sends only so often, as behind a link that stalls. */
const BURST_MS = Number(process.env.BURST_MS ?? 0);
/** More settings for the page, such as `delay=shortest`. */
const SETTINGS = process.env.SETTINGS ?? "";
const FPS = 30;
/** Long enough for both jitter buffers to have forgotten the start. */
const SETTLE_MS = Number(process.env.SETTLE_S ?? 50) * 1000;
const MEASURE_MS = 15_000;
/** The picture is painted at one pixel for every 2 degrees, and ffmpeg enlarges it. */
const PAINTED = { width: 180, height: 90 };

/** The camera's encoder has two threads and 5 Mbit/s at 1920, and sixteen and 20 at 8K. */
const THREADS = 2 * Math.ceil((WIDTH / 2720) ** 2);
const MBPS = Math.ceil(WIDTH / 384);

const SOURCE = [
  `-probesize 32 -f rawvideo -pix_fmt gray -s ${PAINTED.width}x${PAINTED.height} -r ${FPS} -i pipe:3`,
  ...(HAS_SOUND ? ["-probesize 32 -f s16le -ar 48000 -ac 2 -i pipe:4 -c:a aac"] : []),
  // `fast_bilinear` would shift an 8K picture by half a square.
  `-vf format=yuv420p,scale=${WIDTH}:${WIDTH / 2}:flags=bilinear`,
  `-c:v libx264 -preset ultrafast -tune zerolatency -threads ${THREADS} -g 60 -b:v ${MBPS}M`,
].join(" ");

function paint(frame: number, nowMs: number): Uint8Array {
  return Uint8Array.from({ length: PAINTED.width * PAINTED.height }, (_, index) => {
    const [x, y] = [index % PAINTED.width, Math.floor(index / PAINTED.width)];
    const square = (at: number, of: number) => Math.floor(((at - of / 2) * 2) / SQUARE_DEG) + 2;
    const [column, row] = [square(x, PAINTED.width), square(y, PAINTED.height)];
    const isClock = Math.min(column, row) >= 0 && Math.max(column, row) < 4;
    if (isClock) return ((nowMs % 65_536) >> (row * 4 + column)) & 1 ? 255 : 0;
    return ((x + frame) ^ y) * 5;
  });
}

/** Feeds a camera in real time. As from a microphone, sound comes after the time that it covers. */
async function film(camera: ChildProcess): Promise<void> {
  const [pictures, sound] = camera.stdio.slice(3) as Writable[];
  for (const pipe of [pictures, sound]) pipe?.on("error", () => {});
  const startMs = Date.now();
  let [frames, samples, sentMs] = [0, 0, 0];
  while (!camera.killed) {
    const seconds = (Date.now() - startMs) / 1000;
    if (seconds * FPS >= frames) pictures?.write(paint(frames++, Date.now()));
    const heard = Math.floor(seconds * 48_000);
    // Silence would be so small in AAC that MPEG-TS gathers a quarter of a second of it in a packet.
    if (HAS_SOUND) sound?.write(randomBytes((heard - samples) * 4));
    samples = heard;
    if (Date.now() - sentMs >= BURST_MS) {
      sentMs = Date.now();
      for (const pipe of [pictures, sound]) pipe?.uncork();
      for (const pipe of [pictures, sound]) pipe?.cork();
    }
    await sleep(1);
  }
}

console.log(
  "| Protocol | Frames drawn | Median, ms | 95th percentile, ms | Longest gap, ms |\n|---|---|---|---|---|",
);
for (const protocol of PROTOCOLS) {
  const site = await Site.start("--keep-size");
  try {
    const owner = await site.makeCall("Clock");
    const link = await linkOf(owner, "Watch");
    void film(
      await site.push(owner, protocol, SOURCE, { stdio: ["ignore", 1, 2, "pipe", "pipe"] }),
    );
    await owner.close();
    const page = await site.open(link.replace("#", `&${SETTINGS}#`), { width: 400, height: 300 });
    await page.waitForFunction(() => viewer.status === "live");
    await sleep(SETTLE_MS);
    const drawings = await readSquares(page);
    await sleep(MEASURE_MS);
    const drawn = await drawings();
    // The squares show the lowest 16 bits of the time in milliseconds.
    const ages = drawn.map(({ atMs, number }) => (atMs - number) % 65_536);
    const [at, gap] = [(share: number) => percentile(ages, share), longestGap(drawn)];
    console.log(`| ${protocol} | ${drawn.length} | ${at(0.5)} | ${at(0.95)} | ${gap} |`);
  } finally {
    await site.stop();
  }
}
