/**
 * Measures glass to glass: a clock is painted into raw frames for `publish`, and read back from the
 * pixels that Chromium draws while its view moves. `make measure-delay` runs it.
 */

import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { Take } from "../../src/media";
import { collect, eyeOf, header, inMs, percent, quantile, row, startRecording } from "./eye";
import { Cluster, launch, openPage, settled } from "./harness";

const [WIDTH, HEIGHT, FPS] = [1920, 960, 30];
const [MBPS = 0, RTT_MS = 0] = (process.env.LINK ?? "10/40").split("/").map(Number);
const RUNS = Number(process.env.RUNS ?? 1);
/** The playout delay starts long, and has shortened by the end of the first span. */
const SPAN_MS = { settle: 30_000, measure: 20_000 };
/** The clock is bands around the horizon, one for each bit, so that it can be read at any yaw. */
const CLOCK = { bits: 12, checkBits: 4, bandDeg: 3 };
const PAN_DEG_S = 40;

/** The milliseconds modulo 4096, and then the sum of their three nibbles, modulo 16. */
function codeOf(timeMs: number): number {
  const time = timeMs % 2 ** CLOCK.bits;
  return time | (((time + (time >> 4) + (time >> 8)) & 15) << CLOCK.bits);
}

/** Sends frames at their own pace: a sliding texture, so that the encoder has work, and the clock. */
async function film(socket: Socket): Promise<void> {
  const shade = (x: number, y: number) =>
    128 + 40 * Math.sin(x / 9 + 3 * Math.sin(y / 17)) + 30 * Math.sin(y / 5 + x / 31);
  const texture = Uint8Array.from({ length: WIDTH * (HEIGHT + 1) }, (_, at) =>
    shade(at % WIDTH, Math.floor(at / WIDTH)),
  );
  const [bands, bandRows] = [CLOCK.bits + CLOCK.checkBits, (HEIGHT * CLOCK.bandDeg) / 180];
  socket.setNoDelay().on("error", () => {});
  for (let [frame, startMs] = [0, performance.now()]; socket.writable; frame++) {
    const picture = Buffer.alloc(WIDTH * HEIGHT * 1.5, 128);
    picture.set(texture.subarray((3 * frame) % WIDTH).subarray(0, WIDTH * HEIGHT));
    await sleep(Math.max(startMs + (1000 * frame) / FPS - performance.now(), 0));
    const code = codeOf(Date.now());
    for (let band = 0; band < bands; band++) {
      const top = HEIGHT / 2 + (band - bands / 2) * bandRows;
      picture.fill((code >> band) & 1 ? 235 : 16, top * WIDTH, (top + bandRows) * WIDTH);
    }
    socket.write(picture);
  }
}

declare global {
  /** For each new frame drawn: the bands in the middle of the canvas, and when they had been drawn. */
  var clocks: { code: number; atMs: number }[];
}

/** Runs in the page. */
function readClocks({ bits, checkBits, bandDeg }: typeof CLOCK): void {
  const gl = viewer.canvas.getContext("webgl2") as WebGL2RenderingContext;
  const slope = (angleDeg: number) => Math.tan((angleDeg * Math.PI) / 180);
  let last = -1;
  globalThis.clocks = [];
  viewer.on("draw", ({ frame }) => {
    if (frame === last) return;
    last = frame;
    const { width, height } = viewer.canvas;
    const column = new Uint8Array(4 * height);
    gl.readPixels(width >> 1, 0, 1, height, gl.RGBA, gl.UNSIGNED_BYTE, column);
    let code = 0;
    for (let band = 0; band < bits + checkBits; band++) {
      const pitchDeg = ((bits + checkBits) / 2 - band - 0.5) * bandDeg;
      const pixel = Math.floor(((slope(pitchDeg) / slope(viewer.eye.fov[1] / 2) + 1) * height) / 2);
      code |= Number(Number(column[4 * pixel + 1]) > 128) << band;
    }
    clocks.push({ code, atMs: Date.now() });
  });
}

async function measure(delay: string): Promise<string[]> {
  const page = await openPage(browser, cluster.link("clock", `delay=${delay}`), {
    viewport: { width: 960, height: 540 },
  });
  await page.evaluate(([mbps, rttMs]) => viewer.throttle(mbps, rttMs), [MBPS, RTT_MS]);
  await settled(page);
  await page.evaluate((speed) => Object.assign(viewer.eye, { push: [speed, 0] }), PAN_DEG_S);
  await sleep(SPAN_MS.settle);
  await Promise.all([page.evaluate(readClocks, CLOCK), startRecording(page)]);
  await sleep(SPAN_MS.measure);
  const [read, take] = await page.evaluate(() => [clocks, viewer.take as Take] as const);
  const { fps, stallMsPerMin, shares } = eyeOf(take, await collect(page));
  await page.close();
  const legible = read.filter(({ code }) => codeOf(code) === code);
  const agesMs = legible.map(({ code, atMs }) => (atMs - code) % 2 ** CLOCK.bits);
  return [
    ...[0.5, 0.05, 0.95].map((share) => inMs(quantile(agesMs, share))),
    `${legible.length} of ${read.length}`,
    fps.toFixed(1),
    stallMsPerMin.toFixed(0),
    percent(Number(shares[0]), 1),
  ];
}

const source = createServer(film).listen(0, "127.0.0.1");
const [browser, cluster] = await Promise.all([
  launch(),
  Cluster.start(),
  once(source, "listening"),
]);
try {
  const input = `tcp://127.0.0.1:${(source.address() as AddressInfo).port}`;
  const format = `-f rawvideo -pix_fmt yuv420p -s ${WIDTH}x${HEIGHT} -framerate ${FPS}`;
  cluster.publish(
    "clock",
    input,
    `--ffmpeg-options=${format}`,
    "--keep-size",
    ...process.argv.slice(2),
  );
  header("Delay", "Median", "p5", "p95", "Clocks read", "Frames/s", "Stall, ms a minute", "Bare");
  for (let run = 0; run < RUNS; run++) {
    for (const delay of ["auto", "shortest"]) row(delay, ...(await measure(delay)));
  }
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
  source.close();
}
