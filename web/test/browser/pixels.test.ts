/** The promises, judged by the pixels that Chromium draws from real relays and a real encoder. */

import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { Cluster, launch, openPage, settled, startDemo } from "./harness";
import { judgeShots } from "./judge-shots";
import { startProbe } from "./probe";

/** Slow enough for two busy cores, and just fine enough for the stamps of the base to be read. */
const STAMPED = ["--stamp", "--width", "1536", "--keep-size", "--fps", "10", "--top-mbps", "8"];

let browser: Browser;

beforeAll(async () => {
  browser = await launch();
});
afterAll(() => browser.close());

async function watch(link: string, prepareWorkers?: string | (() => void)): Promise<Page> {
  const page = await openPage(browser, link, { prepareWorkers });
  onTestFinished(() => page.close());
  await startProbe(page);
  return page;
}

async function startCall(...publish: string[]): Promise<Cluster> {
  const cluster = await Cluster.start();
  onTestFinished(() => cluster.stop());
  cluster.publish("hall", ...STAMPED, ...publish);
  return cluster;
}

/** Waits for a new screen on which every stamp is above the base. */
async function sharp(page: Page): Promise<void> {
  const from = await page.evaluate(() => shots.length);
  await page.waitForFunction((from) => {
    const later = shots.slice(from).map((shot) => shot.stamps);
    return later.some((stamps) => stamps.length > 0 && stamps.every((it) => it.quality > 0));
  }, from);
}

/** Waits until so many more source frames have been drawn. */
async function frames(page: Page, count: number): Promise<void> {
  const from = await page.evaluate(() => shots.length);
  await page.waitForFunction(
    ({ from, count }) => new Set(shots.slice(from).map((it) => it.stamps[0]?.frame)).size > count,
    { from, count },
  );
}

/** Turns at once to where no tile can have been fetched, and sees it become sharp. */
async function turn(page: Page, yawDeg: number, pitchDeg = 0): Promise<void> {
  await page.evaluate((gaze) => Object.assign(viewer.eye, { gaze }), { yawDeg, pitchDeg });
  await sharp(page);
}

/** Checks every screen that was drawn, and returns them. */
async function judge(page: Page) {
  const drawn = await page.evaluate(() => shots);
  judgeShots(drawn);
  return drawn;
}

test.each([
  ["erp", "h264"],
  ["eac", "av1"],
])("on %s in %s each turn becomes sharp, and no screen mixes two frames", async (shape, codec) => {
  const cluster = await startCall("--projection", shape, "--codec", codec);
  const page = await watch(cluster.link("hall"));
  await sharp(page);
  await turn(page, 180);
  await turn(page, 90, 80);
  await turn(page, -90);
  // A steady pan keeps sharp tiles and soft ones side by side, and a thin link makes some late.
  await page.evaluate(() => viewer.throttle(0.8));
  await page.keyboard.down("ArrowRight");
  await frames(page, 30);
  await page.keyboard.up("ArrowRight");
  await page.evaluate(() => viewer.throttle());
  await page.waitForFunction(
    () => {
      const hasBoth = ({ stamps }: (typeof shots)[0]) =>
        new Set(stamps.map((it) => !it.quality)).size > 1;
      if (!shots.some(hasBoth)) viewer.eye.turn(47, 0);
      return shots.some(hasBoth);
    },
    undefined,
    { polling: 1000 },
  );
  await judge(page);
});

test.each(["webtransport", "websocket"])(
  "by %s the picture goes on, with no black region, as one relay after another is killed",
  async (transport) => {
    const { demo, link } = await startDemo(...STAMPED);
    onTestFinished(() => demo.stop());
    const page = await watch(`${link}&transport=${transport}`);
    for (const yawDeg of [180, 0]) {
      await settled(page);
      await sharp(page);
      await page.getByRole("button", { name: "Kill my relay" }).click();
      const report = await page.getByText(/Longest gap/).textContent();
      await demo.printed(new RegExp(`Relay ${report?.match(/\d+/)} is dead`));
      await frames(page, 10);
      await turn(page, yawDeg);
      await demo.printed(new RegExp(`Relay ${report?.match(/\d+/)} is back`));
    }
    await judge(page);
  },
);

test.each(["SIGKILL", "SIGTERM"])(
  "a relay that is gone for good by %s is replaced",
  async (signal) => {
    const cluster = await startCall();
    const page = await watch(cluster.link("hall"));
    const victim = await settled(page);
    process.kill(Number(cluster.relays[victim]?.pid), signal);
    await frames(page, 20);
    await turn(page, 180);
    await page.waitForFunction((dead) => {
      const { relay, standby } = viewer.link;
      return relay && standby && relay.id !== dead && standby.id !== dead;
    }, victim);
    await judge(page);
  },
);

test("a long silence is not met with handshakes, for which Chromium would delay later ones", async () => {
  const cluster = await startCall();
  const page = await watch(cluster.link("hall", "transport=webtransport"), () => {
    globalThis.WebTransport = class extends WebTransport {
      constructor(url: string, options: WebTransportOptions) {
        super(url, options);
        console.log("handshake");
      }
    } as typeof WebTransport;
  });
  await settled(page);
  let handshakes = 0;
  page.on("console", (message) => {
    if (message.text() === "handshake") handshakes++;
  });
  for (const { pid } of cluster.relays) process.kill(pid, "SIGSTOP");
  await sleep(10_000);
  const unanswered = handshakes;
  for (const { pid } of cluster.relays) process.kill(pid, "SIGCONT");
  await frames(page, 10);
  await turn(page, 180);
  // On a busy machine, one may have been about to begin.
  expect(unanswered).toBeLessThanOrEqual(1);
  await judge(page);
});

test("where UDP is swallowed, the viewer falls back to a WebSocket by itself", async () => {
  const cluster = await startCall();
  const page = await watch(cluster.link("hall"), () => {
    const never = new Promise(() => {});
    class Swallowed {
      readonly ready = never;
      readonly closed = never;
      close() {}
    }
    Object.assign(globalThis, { WebTransport: Swallowed });
  });
  await sharp(page);
  await turn(page, 180);
  expect(await page.evaluate(() => viewer.link.transport)).toBe("websocket");
  await judge(page);
});

test.each(["stream", "datagrams"])(
  "where WebTransport opens and its %s cannot be sent on, the viewer falls back too",
  async (way) => {
    const swallow = (way: string) => {
      const lost = () => ({ readable: new ReadableStream(), writable: new WritableStream() });
      const [name, property] =
        way === "stream" ? ["createBidirectionalStream", { value: lost }] : [way, { get: lost }];
      Object.defineProperty(WebTransport.prototype, name, property);
    };
    const cluster = await startCall();
    const page = await watch(cluster.link("hall"), `() => (${swallow})("${way}")`);
    await sharp(page);
    expect(await page.evaluate(() => viewer.link.transport)).toBe("websocket");
  },
);

test("frames that a GPU would hold are drawn alike, and so is a context that was lost", async () => {
  const cluster = await startCall();
  const page = await watch(cluster.link("hall"), () => {
    Object.defineProperty(VideoFrame.prototype, "format", { value: null });
  });
  await sharp(page);
  await page.evaluate(async () => {
    const loser = viewer.canvas.getContext("webgl2")?.getExtension("WEBGL_lose_context");
    loser?.loseContext();
    await new Promise((resolve) => viewer.canvas.addEventListener("webglcontextlost", resolve));
    setTimeout(() => loser?.restoreContext(), 300);
  });
  await turn(page, 180);
  await judge(page);
});
