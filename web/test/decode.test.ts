/** The decoders, against a stand-in for WebCodecs that is slow or broken where a test says. */

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Budget } from "../src/decode/budget";
import { Pool } from "../src/decode/pool";
import { Shelf } from "../src/decode/shelf";
import { BASE, type Level, type Take, trackOf } from "../src/media";
import { TAKE } from "./take";

const TILES = [0, 1, 2, 3, 4, 5, 6, 7];
const ALL_TOP: Level[] = TILES.map(() => 2);
const TOP_OF_1 = trackOf(1, 2);

/** Each unit that any decoder was fed, as "track/frame". */
let fed: string[];
let broken: Set<string>;
let slow: Set<string>;
let open: number;
let lastConfig: VideoDecoderConfig;

class FakeDecoder {
  state = "configured";
  private queue = Promise.resolve();

  constructor(private readonly init: { output(frame: object): void; error(error: Error): void }) {
    open++;
  }

  static isConfigSupported = async () => ({ supported: true });

  configure(config: VideoDecoderConfig) {
    lastConfig = config;
  }

  decode({ timestamp, data }: { timestamp: number; data: Uint8Array }) {
    const name = data.join("/");
    fed.push(name);
    this.queue = this.queue.then(async () => {
      await new Promise((resolve) => setTimeout(resolve, slow.has(name) ? 500 : 1));
      if (this.state === "closed") return;
      if (broken.has(name)) this.init.error(new Error("bad slice"));
      else this.init.output({ timestamp, name, close() {} });
    });
  }

  close() {
    this.state = "closed";
    open--;
  }
}

beforeEach(() => {
  [fed, broken, slow, open] = [[], new Set(), new Set(), 0];
  vi.useFakeTimers();
  vi.stubGlobal("VideoDecoder", FakeDecoder);
  vi.stubGlobal("EncodedVideoChunk", Object);
});
afterEach(() => vi.useRealTimers());

/** Every track has three temporal layers, and a keyframe every 16 frames. */
function stocked(take: Take): Shelf {
  const shelf = new Shelf(take.maxChainFrames);
  for (let frame = 0; frame < 40; frame++) {
    for (const track of [BASE, ...TILES.map((tile) => trackOf(tile, 2))]) {
      const parent = frame % 16 ? frame - ([4, 1, 2, 1][frame % 4] as number) : null;
      shelf.add({ track, frame, parent, bytes: Uint8Array.of(track, frame) });
    }
  }
  return shelf;
}

/** Returns a function that decodes a frame, and names the unit behind each image, the base first. */
function pool(cores = 8) {
  const pool = new Pool(TAKE, "avc1.42c01f", stocked(TAKE), new Budget(cores));
  return async (frame: number, wanted: number[]) => {
    const decoding = pool.decode({ frame, levels: ALL_TOP }, wanted);
    await vi.advanceTimersByTimeAsync(250);
    const decoded = await decoding;
    const images = [decoded?.base, ...[...(decoded?.tiles.values() ?? [])].map((it) => it.image)];
    return images.map((image) => (image as { name?: string } | undefined)?.name);
  };
}

const fedOf = (track: number) =>
  fed.filter((name) => name.startsWith(`${track}/`)).map((name) => Number(name.split("/")[1]));

test("a tile is entered by its chain, and then costs only the units that its decoder lacks", async () => {
  const decode = pool();
  await decode(6, []);
  for (const frame of [7, 8, 11]) {
    expect(await decode(frame, [1])).toEqual([`0/${frame}`, `${TOP_OF_1}/${frame}`]);
  }
  expect(fedOf(TOP_OF_1)).toEqual([0, 4, 6, 7, 8, 10, 11]);
  expect(fedOf(trackOf(2, 2))).toEqual([]);
});

test("a decoder error costs one tile until its next keyframe, which is decoded in software", async () => {
  const decode = pool();
  broken.add(`${TOP_OF_1}/12`);
  const other = (frame: number) => [`0/${frame}`, `${trackOf(2, 2)}/${frame}`];
  expect(await decode(12, [1, 2])).toEqual(other(12));
  expect(await decode(13, [1, 2])).toEqual(other(13));
  expect(await decode(16, [1, 2])).toContain(`${TOP_OF_1}/16`);
  expect(lastConfig.hardwareAcceleration).toBe("prefer-software");
});

test("a tile that is decoded too late appears neither in its picture nor in the next", async () => {
  const decode = pool();
  await decode(0, [1]);
  slow.add(`${TOP_OF_1}/1`);
  expect(await decode(1, [1])).toEqual(["0/1"]);
  expect(await decode(2, [1])).toEqual(["0/2"]);
  await vi.advanceTimersByTimeAsync(100);
  expect(await decode(3, [1])).toEqual(["0/3", `${TOP_OF_1}/3`]);
});

test("no more decoders are open than the budget allows, and the first tiles wanted get them", async () => {
  const decode = pool(1);
  await decode(0, TILES);
  const shown = await decode(1, TILES.toReversed());
  expect(shown.slice(1).sort()).toEqual([2, 3, 4, 5, 6, 7].map((it) => `${trackOf(it, 2)}/1`));
  expect(open).toBe(1 + 6);
});

test("the budget falls on a slow device and comes back, but not past the browser's limit", () => {
  const budget = new Budget(4);
  const after = (pictures: number, load: number) => {
    for (let i = 0; i < pictures; i++) budget.note(12, load);
    return budget.decoders;
  };
  expect([after(30, 1), after(60, 2), after(600, 2), after(60, 0.3)]).toEqual([16, 10, 6, 10]);
  budget.refused(13);
  expect(after(600, 0.3)).toBe(12);
});

test("the shelf keeps a chain for as long as it can be needed, and no longer", () => {
  const shelf = stocked(TAKE);
  shelf.advance(128);
  expect(shelf.chain(BASE, 7)?.map((unit) => unit.frame)).toEqual([0, 4, 6, 7]);
  shelf.advance(129);
  expect(shelf.chain(BASE, 7)).toBeUndefined();
});
