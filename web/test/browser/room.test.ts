/** People in one call, each in a window of their own, on real relays. */

import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import {
  Cluster,
  FAKE_MICROPHONE,
  launch,
  openPage,
  PATIENCE_MS,
  SMALL,
  settled,
  spyOnMicrophone,
} from "./harness";

const TONE_HZ = 700;
const folder = mkdtempSync(join(tmpdir(), "panorelay-"));
let browser: Browser;

/** A tone that swells and fades as speech does. Noise suppression would remove a steady one. */
function toneFile(): string {
  const [rate, path] = [48_000, join(folder, "tone.wav")];
  const samples = Int16Array.from({ length: rate }, (_, at) => {
    const turn = (hz: number) => Math.sin((2 * Math.PI * hz * at) / rate);
    return 20_000 * turn(TONE_HZ) * turn(2) ** 2;
  });
  const words = (...values: number[]) => new Uint8Array(Uint32Array.from(values).buffer);
  const format = words(16, 0x1_0001, rate, 2 * rate, 0x10_0002);
  const parts = ["RIFF", words(36 + 2 * rate), "WAVEfmt ", format, "data", words(2 * rate)];
  const header = parts.map((part) => Buffer.from(part));
  writeFileSync(path, Buffer.concat([...header, Buffer.from(samples.buffer)]));
  return path;
}

beforeAll(async () => {
  browser = await launch(undefined, [
    ...FAKE_MICROPHONE,
    `--use-file-for-fake-audio-capture=${toneFile()}`,
  ]);
});
afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));
afterAll(async () => {
  await browser.close();
  rmSync(folder, { recursive: true });
});

/** A call with a guide, who takes no video, and one viewer with this name. */
async function startCall(name: string, ...publish: string[]) {
  const cluster = await Cluster.start();
  onTestFinished(() => cluster.stop());
  const camera = cluster.publish("hall", ...SMALL, ...publish);
  const guide = await openPage(browser, cluster.link("hall", "guide&video=off&name=Gus"));
  const other = await openPage(browser, cluster.link("hall", `name=${encodeURIComponent(name)}`));
  for (const page of [guide, other]) {
    await settled(page);
    await page.waitForFunction(() => viewer.room.view?.participants.length === 2);
  }
  return { cluster, camera, guide, other };
}

/** Waits until the voices that a page plays are loud, and returns their strongest frequency. */
async function heardHz(page: Page): Promise<number> {
  const meter = await page.evaluateHandle(() => {
    const { voices } = viewer.room;
    const options = { fftSize: 4096, smoothingTimeConstant: 0 };
    return voices.connect(new AnalyserNode(voices.context, options)) as AnalyserNode;
  });
  // One late packet smears the spectrum of its window, so the median of several counts.
  const readings: number[] = [];
  while (readings.length < 9) {
    const peak = await page.waitForFunction((meter) => {
      // A sound that fills only the end of the meter's window has no clear frequency yet.
      const samples = new Float32Array(meter.fftSize);
      meter.getFloatTimeDomainData(samples);
      const eighth = (i: number) => samples.subarray(i * 512, (i + 1) * 512);
      const peaks = Array.from({ length: 8 }, (_, i) => Math.max(...eighth(i)));
      if (Math.min(...peaks) <= Math.max(...peaks) / 4) return false;
      const levels = new Float32Array(meter.frequencyBinCount);
      meter.getFloatFrequencyData(levels);
      const loudest = Math.max(...levels);
      return loudest > -60 && (levels.indexOf(loudest) * meter.context.sampleRate) / meter.fftSize;
    }, meter);
    readings.push(Number(await peak.jsonValue()));
    await page.waitForTimeout(100);
  }
  return readings.sort((a, b) => a - b)[4] ?? Number.NaN;
}

test("a voice is heard in the other window and not in its own, across the death of relays", async () => {
  const { cluster, guide, other } = await startCall("Ann");
  await other.locator("canvas").click();
  await guide.getByTitle("Microphone").click();
  expect(Math.abs((await heardHz(other)) - TONE_HZ)).toBeLessThan(30);

  for (const page of [other, guide]) {
    const dead = await settled(page);
    process.kill(cluster.relays[dead]?.pid ?? Number.NaN, "SIGKILL");
    await page.waitForFunction((dead) => (viewer.link.relay?.id ?? dead) !== dead, dead);
    await other.waitForTimeout(1000);
    expect(Math.abs((await heardHz(other)) - TONE_HZ)).toBeLessThan(30);
    if (page === guide) break;
    await guide.waitForFunction(
      (dead) => [viewer.link.relay, viewer.link.standby].every((it) => it && it.id !== dead),
      dead,
    );
    await other.waitForFunction((dead) => (viewer.link.standby?.id ?? dead) !== dead, dead);
  }
  const silence = await guide.evaluate(async () => {
    const { voices } = viewer.room;
    const meter = voices.connect(new AnalyserNode(voices.context)) as AnalyserNode;
    await new Promise((resolve) => setTimeout(resolve, 700));
    const samples = new Float32Array(meter.fftSize);
    meter.getFloatTimeDomainData(samples);
    return Math.max(...samples);
  });
  expect(silence).toBe(0);
});

test("a voice is heard in a browser that has no decoder for it", async () => {
  const { guide, other } = await startCall("Ann");
  await other.evaluate("delete globalThis.AudioDecoder");
  await other.locator("canvas").click();
  await guide.getByTitle("Microphone").click();
  expect(Math.abs((await heardHz(other)) - TONE_HZ)).toBeLessThan(30);
});

test("a microphone is closed when its owner is removed, and cannot be opened after leaving", async () => {
  const { guide, other } = await startCall("Ann");
  const spy = async (page: Page) => {
    const tracks = await spyOnMicrophone(page);
    await page.evaluate(() => viewer.room.setMicrophone(true));
    return async () => [
      await page.evaluate(() => viewer.room.setMicrophone(true).catch(() => "refused")),
      await page.evaluate(() => viewer.room.presence.microphone),
      ...(await tracks()),
    ];
  };
  const [guideTries, annTries] = [await spy(guide), await spy(other)];
  const ann = await other.evaluate(() => viewer.room.view?.you ?? 0);
  await guide.evaluate((id) => viewer.room.rule(id, "removed"), ann);
  await other.waitForFunction(() => viewer.status === "removed");
  await guide.evaluate(() => viewer.close());
  for (const tries of [annTries, guideTries]) {
    expect(await tries()).toEqual(["refused", false, "ended"]);
  }
});

test("bad values from the page are named in the console, and the viewer goes on", async () => {
  const { guide, other } = await startCall("Ann");
  const errors: string[] = [];
  other.on("console", (message) => message.type() === "error" && errors.push(message.text()));
  await other.evaluate(() => {
    const { room, eye } = viewer;
    viewer.fixedLimits = { levels: Number.POSITIVE_INFINITY, decoders: Number.NaN };
    eye.gaze = { yawDeg: Number.NaN, pitchDeg: 0 };
    room.rule(-1.5, "muted");
    viewer.throttle(5, Number.NaN);
    viewer.throttle(0);
    room.setName(null as never);
    room.setName("Bea \u{1F44B}".slice(0, 5));
  });
  await guide.waitForFunction(() =>
    viewer.room.view?.participants.some((it) => it.name.trim() === "Bea"),
  );
  await expect.poll(() => errors.length, { timeout: PATIENCE_MS }).toBeGreaterThanOrEqual(5);
  await settled(other);
  expect(errors.sort()).toEqual(
    ["a bad rule", "a gaze", "the limit decoders", "throttle", "throttle"].map((it) =>
      expect.stringContaining(it),
    ),
  );
});

test("a viewer that the page restarts finds the other relays, and is the same participant", async () => {
  const { cluster, other } = await startCall("Ann");
  const you = await other.evaluate(() => viewer.room.view?.you);
  process.kill(cluster.relays[0]?.pid ?? Number.NaN, "SIGKILL");
  await other.waitForFunction(() => viewer.link.relay?.id && viewer.link.standby?.id);
  const loser = await other.evaluateHandle(() => {
    const loser = viewer.canvas.getContext("webgl2")?.getExtension("WEBGL_lose_context");
    loser?.loseContext();
    return loser;
  });
  await other.waitForFunction(() => viewer.status === "broken" && !viewer.link.relay);
  await loser.evaluate((it) => {
    viewer.room.view = undefined;
    it?.restoreContext();
  });
  await other.waitForFunction(() => viewer.status === "live" && viewer.room.view);
  expect(await other.evaluate(() => viewer.room.view?.you)).toBe(you);
});

test("a hidden page that is still redrawn, as in Firefox, does not miss its pictures", async () => {
  const { other } = await startCall("Ann");
  const lateMs = await other.evaluate(async () => {
    Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"));
    const { drawn } = viewer as unknown as { drawn: { agoMs: number } };
    const before = drawn.agoMs;
    for (const end = performance.now() + 4000; performance.now() < end; ) {
      await new Promise(requestAnimationFrame);
    }
    return (viewer as unknown as { drawn: { agoMs: number } }).drawn.agoMs - before;
  });
  expect(lateMs).toBeLessThanOrEqual(0);
});

test("a voice is in the exported recording, with its frames, across the death of the ingest", async () => {
  const { cluster, camera, guide, other } = await startCall("Ann", "--record");
  const shownS = () =>
    other.evaluate(
      () => new Promise<number>((resolve) => viewer.on("draw", ({ frame }) => resolve(frame / 10))),
    );
  const showsUntil = async (timeS: number) => {
    while ((await shownS()) < timeS);
    return timeS;
  };
  await other.locator("canvas").click();
  const quietS = await showsUntil(2);
  await guide.getByTitle("Microphone").click();
  await heardHz(other);
  const fromS = await showsUntil((await shownS()) + 1);
  const ingest = (await camera.printed(/relays \d/)).match(/.*relays (\d)/s)?.[1];
  process.kill(cluster.relays[Number(ingest)]?.pid ?? Number.NaN, "SIGKILL");
  const untilS = await showsUntil(fromS + 3);
  await guide.getByTitle("Microphone").click();
  const overS = await showsUntil((await shownS()) + 2);
  await showsUntil(overS + 1);
  await camera.stop();

  const file = join(folder, "hall.mp4");
  await cluster.run("recording", "export", "hall", "--out", file).printed(/Wrote/);
  const tone = `bandpass=f=${TONE_HZ}:w=20,`.repeat(2);
  const decode = ["-i", file, "-af", `${tone}anull`, "-ac", "1", "-ar", "4000", "-f", "f32le", "-"];
  const samples = new Float32Array(Uint8Array.from(spawnSync("ffmpeg", decode).stdout).buffer);
  const hasTone = (startS: number) =>
    Math.max(...samples.subarray(4000 * startS, 4000 * (startS + 1))) > 0.03;
  const seconds = [quietS - 1, fromS, fromS + 1, untilS - 1, overS - 0.2];
  expect(seconds.map(hasTone)).toEqual([false, true, true, true, false]);
});

test("a pointer and a look here land on the right pixels", async () => {
  const { cluster, guide, other } = await startCall("Ann");
  const third = await openPage(browser, cluster.link("hall", "name=Bob"));
  await settled(third);
  await third.waitForFunction(() => viewer.room.view?.participants.length === 3);
  // The window is 560 by 420 and 90 degrees wide, so this pixel is 26.57 degrees to the right.
  const point = async () => {
    await other.mouse.move(300, 200);
    await other.getByTitle("Point at something").click();
    await other.mouse.click(420, 210);
  };
  const marker = third.locator('.markers > [data-name="Ann"]');
  const centre = async () => {
    const handle = await third.waitForFunction(() => {
      const root = document.querySelector("panorelay-viewer")?.shadowRoot;
      const box = root?.querySelector('.markers > [data-name="Ann"]')?.getBoundingClientRect();
      return box && [box.x + box.width / 2, box.y + box.height / 2].map(Math.round);
    });
    return handle.jsonValue();
  };
  await third.evaluate(() => viewer.eye.turn(2 * 26.57, 0));
  expect((await Promise.all([centre(), point()]))[0]).toEqual([140, 210]);
  await marker.waitFor({ state: "detached" });
  await third.evaluate(() => viewer.eye.turn(90, 0));
  const onGuidesMap = guide.locator('.map .marker[data-name="Ann"]');
  await Promise.all([third.locator(".marker.away").waitFor(), onGuidesMap.waitFor(), point()]);

  const map = await guide.locator(".map").boundingBox();
  if (!map) throw new Error("the guide has no map");
  await guide.mouse.click(map.x + map.width / 4, map.y + map.height / 3);
  for (const page of [other, third]) {
    await page.waitForFunction(() => {
      const { yawDeg, pitchDeg } = viewer.eye.gaze;
      return Math.hypot(yawDeg + 90, pitchDeg - 30) < 1.5;
    });
  }
  await guide.waitForFunction(() =>
    viewer.room.view?.participants.every(({ gaze }) => !gaze || Math.abs(gaze[0] + 90) < 2),
  );
});
