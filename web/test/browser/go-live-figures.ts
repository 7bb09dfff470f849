/**
 * Measures *Go live*: Chromium sends a file as its camera to `panorelay serve`, and a second
 * Chromium on the server's host watches. `make measure-go-live` runs it.
 */

import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { openPage } from "./harness";
import { Lan, linkOf, Site } from "./site";
import { longestGap, percentile, readSquares, type Sighting, SQUARE_DEG } from "./squares";
import { chooseCamera, spyOnSender, Webcam } from "./webcam";

const WIDTH = Number(process.env.WIDTH ?? 1920);
/** A video file for the camera to show, in place of a test pattern. */
const FOOTAGE = process.env.FOOTAGE;
const SETTLE_MS = Number(process.env.SETTLE_S ?? 20) * 1000;
const MEASURE_MS = Number(process.env.MEASURE_S ?? 48) * 1000;
/** A delay of more than so many pictures cannot be told from a shorter one. */
const PICTURES = 128;
/** The rates of each uplink in Mbit/s, which follow each other in a loop. */
const UPLINKS = (process.env.UPLINKS ?? "1000 8,2,6,3,8,4,2,7").split(" ");
const STEP_MS = 6000;
/** What an uplink queues before it drops packets. */
const QUEUE_MS = Number(process.env.QUEUE_MS ?? 200);
/** The share of packets that it loses besides, in percent. */
const LOSS = Number(process.env.LOSS ?? 0);

/** Returns what gives the number of each picture that a page's camera has given it from now on. */
async function readCamera(page: Page): Promise<() => Promise<Sighting[]>> {
  const sightings = await page.evaluateHandle((squareDeg) => {
    const stream = document.querySelector("video")?.srcObject as MediaStream;
    const sightings: Sighting[] = [];
    const write = async (frame: VideoFrame) => {
      const [atMs, side] = [Date.now(), (frame.codedWidth * squareDeg) / 360];
      const [x, y] = [frame.codedWidth, frame.codedHeight].map(
        (it) => 2 * Math.round(it / 4 - side),
      );
      const width = 2 * Math.round(2 * side);
      const pixels = new Uint8Array(2 * width * width);
      await frame.copyTo(pixels, { rect: { x, y, width, height: width } });
      frame.close();
      const middle = (nth: number) => Math.round((nth + 0.5) * side);
      let number = 0;
      for (let bit = 0; bit < 16; bit++) {
        if ((pixels[middle(bit >> 2) * width + middle(bit % 4)] ?? 0) > 128) number |= 1 << bit;
      }
      sightings.push({ atMs, number });
    };
    const Processor = Reflect.get(globalThis, "MediaStreamTrackProcessor");
    const { readable } = new Processor({ track: stream.getVideoTracks()[0] });
    void readable.pipeTo(new WritableStream({ write }));
    return sightings;
  }, SQUARE_DEG);
  return () => sightings.jsonValue();
}

/** Returns what sets the rate of the camera's uplink. */
function shape(lan: Lan): (mbps: number) => void {
  const { client, server } = lan.hosts;
  const chain = "add table ip lab; add chain ip lab in { type filter hook input priority 0; }";
  const loss = `add rule ip lab in udp dport 9000 numgen random mod 1000 < ${10 * LOSS} drop`;
  if (LOSS) server.run(`nft '${chain}; ${loss}'`);
  return (mbps) =>
    client.run(
      `tc qdisc replace dev lan root tbf rate ${mbps}mbit burst 6kb latency ${QUEUE_MS}ms`,
    );
}

async function measure(site: Site, viewers: Browser, rates: number[]): Promise<unknown[]> {
  const setRate = shape(site);
  setRate(rates[0] ?? 0);
  const owner = await site.makeCall("Clock");
  const options = { ignoreHTTPSErrors: true, viewport: { width: 400, height: 300 } };
  const page = await openPage(viewers, await linkOf(owner, "Watch"), options);
  await page.waitForFunction(() => viewer.status === "waiting");
  const { report } = await spyOnSender(owner);
  const start = await chooseCamera(owner);
  const captures = await readCamera(owner);
  // A preview would be drawn by the processor, on the cores that are being measured.
  await owner.locator("video").evaluate((video) => video.setAttribute("hidden", ""));
  const pressedMs = Date.now();
  await start.dispatchEvent("click");
  const live = await page.waitForFunction(() => viewer.status === "live" && Date.now());
  const startMs = Number(await live.jsonValue()) - pressedMs;
  await sleep(SETTLE_MS);

  const drawings = await readSquares(page);
  const [before, widths] = [await report(), []] as [Awaited<ReturnType<typeof report>>, number[]];
  for (let step = 0; step * STEP_MS < MEASURE_MS; step++) {
    setRate(rates[step % rates.length] ?? 0);
    await sleep(STEP_MS);
    widths.push((await report()).frameWidth);
  }
  const [after, drawn, captured] = await Promise.all([report(), drawings(), captures()]);
  const shown = drawn.filter((it, index) => it.number !== drawn[index - 1]?.number);
  const ageOf = ({ atMs, number }: Sighting) =>
    atMs - (captured.findLast((it) => it.number === number && it.atMs <= atMs)?.atMs ?? atMs);
  const ages = shown.map(ageOf);
  const sent = after.framesSent - before.framesSent;
  const mbps =
    (8 * (after.bytesSent - before.bytesSent)) / (after.timestamp - before.timestamp) / 1000;
  if (process.env.TRACE) {
    const first = shown[0]?.atMs ?? 0;
    for (const [index, it] of shown.entries()) {
      const gap = it.atMs - (shown[index - 1]?.atMs ?? it.atMs);
      if (index % 30 === 0 || gap > 150)
        console.log(it.atMs - first, "age", ages[index], "gap", gap);
    }
    console.log(after, await site.server.printed(/./));
  }
  const figures = [percentile(ages, 0.5), percentile(ages, 0.95), longestGap(shown)];
  return [startMs, sent, shown.length, ...figures, mbps.toFixed(1), Math.min(...widths)];
}

const webcam = new Webcam([WIDTH, WIDTH / 2], PICTURES, {
  format: "y4m",
  source: FOOTAGE && `-stream_loop -1 -i ${FOOTAGE}`,
});
console.log(
  "| Uplink, Mbit/s | First picture, ms | Pictures sent | Shown | Median delay, ms | 95th percentile | Longest freeze, ms | Mbit/s sent | Narrowest |",
);
console.log("|---|---|---|---|---|---|---|---|---|");
try {
  for (const uplink of UPLINKS) {
    const site = new Site(await Lan.connect(webcam.flags), ["--keep-size"]);
    const viewers = await site.hosts.server.launch(site.folder);
    const figures = await measure(site, viewers, uplink.split(",").map(Number)).finally(
      async () => {
        await viewers.close();
        await site.stop();
      },
    );
    console.log(`| ${[uplink, ...figures].join(" | ")} |`);
  }
} finally {
  webcam.remove();
}
