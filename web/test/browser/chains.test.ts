/** A chain alone decodes, in each browser and codec, to exactly the pixels of the whole track. */

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { expect, onTestFinished, test } from "vitest";
import { launch } from "./harness";

const ENCODER = fileURLToPath(new URL("../../../target/debug/examples/chains", import.meta.url));

interface Picture {
  readonly size: string;
  readonly hash: number;
}

/** What `crates/media/examples/chains.rs` prints: each unit, and its picture as decoded there. */
interface Track {
  readonly codec: string;
  readonly units: readonly (Picture & { parent: number | null; bytes: number[] })[];
}

interface Decoded {
  readonly format: string;
  /** Each frame, when the track is watched throughout and when it is entered at that frame. */
  readonly watched: Picture[];
  readonly entered: Picture[];
}

/** Runs in the page. As in the player, one decoder takes chain after chain, of any size. */
async function decode({ codec, units }: Track): Promise<Decoded> {
  const pictures: Promise<Picture>[] = [];
  let format = "";
  const read = async (frame: VideoFrame) => {
    const bytes = new Uint8Array(frame.allocationSize());
    const size = `${frame.visibleRect?.width}x${frame.visibleRect?.height}`;
    format = String(frame.format);
    await frame.copyTo(bytes);
    frame.close();
    return { size, hash: bytes.reduce((hash, it) => (Math.imul(hash, 31) + it) >>> 0, 0) };
  };
  const output = (frame: VideoFrame) => {
    pictures[frame.timestamp] = read(frame);
  };
  const decoder = new VideoDecoder({ output, error: () => {} });
  decoder.configure({ codec, optimizeForLatency: true });
  let timestamp = 0;
  const feed = (frame: number, withAncestors: boolean): number => {
    const { parent, bytes } = units[frame] as Track["units"][0];
    if (withAncestors && parent !== null) feed(parent, true);
    const type = parent === null ? "key" : "delta";
    decoder.decode(new EncodedVideoChunk({ type, timestamp, data: Uint8Array.from(bytes) }));
    return timestamp++;
  };
  const watched = units.map((_, frame) => feed(frame, false));
  // In strides, so that one chain seldom has the keyframe of the last.
  const order = units.map((_, nth) => (nth * 67) % units.length);
  const entered = new Map(order.map((frame) => [frame, feed(frame, true)]));
  await decoder.flush();
  const at = (stamp: number | undefined) => pictures[stamp ?? -1] as Promise<Picture>;
  return {
    watched: await Promise.all(watched.map(at)),
    entered: await Promise.all(units.map((_, frame) => at(entered.get(frame)))),
    format,
  };
}

const BROWSERS = {
  async chromium(url: string) {
    const browser = await launch();
    onTestFinished(() => browser.close());
    await (await browser.newPage()).goto(url);
  },
  async firefox(url: string) {
    const profile = mkdtempSync(join(tmpdir(), "panorelay-firefox-"));
    const firefox = spawn("firefox-esr", ["--headless", "--profile", profile, url]);
    await once(firefox, "spawn");
    onTestFinished(async () => {
      if (firefox.kill()) await once(firefox, "exit");
      rmSync(profile, { recursive: true, force: true, maxRetries: 10 });
    });
  },
};

/** Has a browser decode a track. */
async function run(browser: keyof typeof BROWSERS, track: Track): Promise<Decoded> {
  const page = `<script type="module">
    const result = await (${decode})(${JSON.stringify(track)}).catch(String);
    fetch("/", { method: "POST", body: JSON.stringify(result) });
  </script>`;
  const server = createServer(async (request, response) => {
    if (request.method === "POST") server.emit("decoded", await json(request));
    response.setHeader("content-type", "text/html").end(page);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  const decoded = once(server, "decoded");
  await BROWSERS[browser](`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  const [result] = await decoded;
  if (typeof result === "string") throw new Error(result);
  return result;
}

test.each([
  ["h264", "chromium"],
  ["av1", "chromium"],
  ["h264", "firefox"],
  ["av1", "firefox"],
] as const)("every chain of %s is exact in %s", async (codec, browser) => {
  const track: Track = JSON.parse(execFileSync(ENCODER, [codec], { encoding: "utf8" }));
  const expected = track.units.map(({ size, hash }) => ({ size, hash }));
  const farthest = Math.max(...track.units.map(({ parent }, frame) => frame - (parent ?? frame)));
  expect(farthest).toBeGreaterThanOrEqual(codec === "av1" ? 16 : 4);
  expect(new Set(expected.map(({ size }) => size)).size).toBeGreaterThan(1);

  const { format, watched, entered } = await run(browser, track);
  expect(entered).toEqual(watched);
  expect(watched.map(({ size }) => size)).toEqual(expected.map(({ size }) => size));
  expect(new Set(watched.map(({ hash }) => hash)).size).toBeGreaterThan(80);
  // Firefox gives only converted colours, so there the whole track is the reference.
  if (format === "I420") expect(watched).toEqual(expected);
  else expect(browser).toBe("firefox");
});
