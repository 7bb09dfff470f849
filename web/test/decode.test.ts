/** The decoders, against a stand-in for WebCodecs that is slow, broken or scarce as a test says. */

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Decoder } from "../src/decode/decoder";
import { type Device, limitsOf, NO_DECODER_LIMIT, NO_SPEED_LIMIT } from "../src/decode/limits";
import { OriginalDecoder } from "../src/decode/original";
import { imagesOf, Pipeline } from "../src/decode/pipeline";
import { UnitBuffer } from "../src/decode/units";
import { BASE, type Level, ORIGINAL, trackOf } from "../src/media";
import { ReplayPipeline } from "../src/replay/pipeline";
import { TAKE } from "./take";

const TILES = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
const TOP_OF_1 = trackOf(1, 2);
const FRAME_MS = 1000 / TAKE.fps;
const REFUSALS = ["QuotaExceededError", "EncodingError", "silence"] as const;

/** The device that the stand-in plays. Units are named "track/frame". */
class Platform {
  fed: string[] = [];
  broken = new Set<string>();
  slow = new Set<string>();
  /** Those that have got one of the device's slots. */
  open = new Set<FakeDecoder>();
  slots = Number.POSITIVE_INFINITY;
  refusal: (typeof REFUSALS)[number] = "QuotaExceededError";
  software: "works" | "absent" | "fails" = "absent";
  keptBack = 0;
  /** All decoders share one core, on which a frame takes this long. */
  frameMs = 1;
  freeMs = 0;
  /** Each frame comes out so much later still, while others are decoded. */
  latencyMs = 0;
  keyframeEvery = 16;
}

let platform: Platform;

class FakeDecoder {
  state = "unconfigured";
  config: VideoDecoderConfig | undefined;
  private kept: object[] = [];
  private queue = Promise.resolve();

  constructor(private readonly init: { output(frame: object): void; error(error: Error): void }) {}

  static isConfigSupported = async () => ({ supported: platform.software !== "absent" });

  configure(config: VideoDecoderConfig) {
    if (this.config) return;
    this.config = config;
    this.state = "configured";
    const inSoftware = config.hardwareAcceleration === "prefer-software";
    if (inSoftware ? platform.software === "works" : platform.open.size < platform.slots) {
      platform.open.add(this);
    } else if (platform.refusal !== "silence") {
      setTimeout(() => this.fail(platform.refusal));
    }
  }

  decode({ timestamp, data }: { timestamp: number; data: Uint16Array }) {
    const name = data.join("/");
    if (!platform.open.has(this)) return;
    platform.fed.push(name);
    platform.freeMs = Math.max(platform.freeMs, performance.now()) + platform.frameMs;
    const doneMs = platform.freeMs + platform.latencyMs + (platform.slow.has(name) ? 500 : 0);
    this.queue = this.queue.then(async () => {
      await new Promise((resolve) => setTimeout(resolve, doneMs - performance.now()));
      if (this.state === "closed") return;
      if (platform.broken.has(name)) return this.fail("EncodingError");
      const image = { timestamp, name, displayWidth: 1000, displayHeight: 1000, close() {} };
      this.kept.push({ ...image, clone: () => image });
      if (this.kept.length > platform.keptBack) this.init.output(this.kept.shift() as object);
    });
  }

  close() {
    this.state = "closed";
    platform.open.delete(this);
  }

  fail(name: string) {
    if (this.state === "closed") return;
    this.close();
    this.init.error(new DOMException("", name));
  }
}

beforeEach(() => {
  platform = new Platform();
  vi.useFakeTimers();
  vi.stubGlobal("VideoDecoder", FakeDecoder);
  vi.stubGlobal("EncodedVideoChunk", Object);
  vi.stubGlobal("navigator", { hardwareConcurrency: 8 });
});
afterEach(() => vi.useRealTimers());

/** Adds one frame. Every track has three temporal layers. */
function stock(units: UnitBuffer, frame: number, best: Level = 2): void {
  for (const track of [BASE, ...TILES.flatMap((tile) => [trackOf(tile, 0), trackOf(tile, best)])]) {
    const parent =
      frame % platform.keyframeEvery ? frame - ([4, 1, 2, 1][frame % 4] as number) : null;
    units.add({ track, frame, parent, bytes: Uint16Array.of(track, frame) as never });
  }
}

const nameOf = (image: object) => (image as { name?: string }).name ?? "";

/** Plays a call through a pipeline. */
class Player {
  readonly device: Device = { decoders: NO_DECODER_LIMIT, speed: NO_SPEED_LIMIT };
  /** For each picture delivered, the unit behind each image, the base first. */
  readonly shown: string[][] = [];
  level: Level = 2;
  near: number[] = [];
  far: number[] = [];
  /** How many frames arrive before they are due. */
  lead = 0;
  /** How long a picture waits to be drawn. */
  drawMs = 10;
  private wanted: number[] = [];
  private frame = 0;
  private readonly pipeline = new Pipeline(
    TAKE,
    "avc1",
    this.device,
    () => ({ inView: this.wanted, near: this.near, far: this.far }),
    (decoded) => {
      this.shown.push(imagesOf(decoded).map(nameOf));
      setTimeout(() => this.pipeline.onTaken(), this.drawMs);
    },
    ({ image }) => this.shown.at(-1)?.push(nameOf(image)),
  );

  /** The tiles of the last picture delivered. */
  get tiles(): number[] {
    const tracks = this.shown.at(-1)?.map((name) => Number.parseInt(name, 10)) ?? [];
    return tracks
      .slice(1)
      .map((track) => Math.floor((track - 2) / 3))
      .sort((a, b) => a - b);
  }

  /** Lets so many frames go by unseen. */
  skip(frames: number): void {
    for (let i = 0; i < frames; i++) stock(this.pipeline.units, this.frame++, this.level);
  }

  /** Offers so many frames, and returns the pictures delivered meanwhile. */
  async play(frames: number, wanted: number[]): Promise<string[][]> {
    const before = this.shown.length;
    this.wanted = wanted;
    for (let i = 0; i < frames; i++) {
      this.skip(1);
      this.pipeline.offer({ frame: this.frame - 1 - this.lead, dueMs: 0 });
      await vi.advanceTimersByTimeAsync(FRAME_MS);
    }
    for (const names of this.shown.slice(before)) {
      expect(new Set(names.map((name) => name.split("/")[1])).size, `${names}`).toBe(1);
    }
    return this.shown.slice(before);
  }
}

const fedOf = (track: number) =>
  platform.fed
    .filter((name) => name.startsWith(`${track}/`))
    .map((name) => Number(name.split("/")[1]));

test("a tile is entered by its chain, and then costs only the units that its decoder lacks", async () => {
  const player = new Player();
  await player.play(7, []);
  expect((await player.play(2, [1])).at(-1)).toEqual(["0/8", `${TOP_OF_1}/8`]);
  player.skip(2);
  await player.play(1, [1]);
  expect(fedOf(TOP_OF_1)).toEqual([0, 4, 6, 7, 8, 10, 11]);
  expect(fedOf(trackOf(2, 2))).toEqual([]);
});

test("a tile beside the view is shown only at a level whose every frame comes", async () => {
  const player = new Player();
  player.near = [1];
  for (let frame = 0; frame <= 12; frame++) {
    player.level = frame % 4 ? 0 : 2;
    await player.play(1, []);
  }
  expect(player.shown.at(-1)).toEqual(["0/12", `${trackOf(1, 0)}/12`]);
});

test.each([1, 8])(
  "on %i cores, tiles that enter at once take turns, and those out of view come last",
  async (hardwareConcurrency) => {
    vi.stubGlobal("navigator", { hardwareConcurrency });
    const player = new Player();
    await player.play(7, []);
    player.near = [0];
    await player.play(2, [6, 5, 4, 1, 2, 3]);
    const order = [6, 5, 4, 1, 2, 3, 0].map((tile) => `${trackOf(tile, 2)}/6`);
    expect(platform.fed.filter((name) => order.includes(name))).toEqual(order);
    expect(player.tiles).toEqual(TILES.slice(0, 7));
  },
);

test("on one core, a chain is left unfinished for one that the view has moved on to", async () => {
  vi.stubGlobal("navigator", { hardwareConcurrency: 1 });
  const player = new Player();
  await player.play(11, []);
  platform.frameMs = 18;
  await player.play(1, [1]);
  await player.play(1, [2]);
  expect([fedOf(TOP_OF_1), fedOf(trackOf(2, 2))[0]]).toEqual([[0], 0]);
});

test("a tile is entered at the level that is being sent, and not at a better one that has stopped", async () => {
  const player = new Player();
  await player.play(5, []);
  player.level = 0;
  await player.play(4, []);
  expect((await player.play(2, [1])).at(-1)).toEqual(["0/10", `${trackOf(1, 0)}/10`]);
});

test.each([8, 9])(
  "frame %i does not wait for a new tile, which joins it until it is drawn",
  async (frame) => {
    const player = new Player();
    [player.lead, player.drawMs] = [2, 25];
    player.skip(2);
    await player.play(frame, []);
    platform.frameMs = 4;
    const playing = player.play(2, [1]);
    expect(player.shown.at(-1)).toEqual([`0/${frame}`]);
    const pictures = [frame, frame + 1].map((it) => [`0/${it}`, `${TOP_OF_1}/${it}`]);
    expect(await playing).toEqual(pictures);
    expect(fedOf(TOP_OF_1)).toEqual([0, 4, 8, 9, 10, 11].filter((it) => it <= frame + 2));
  },
);

test("a picture whose units came early is ready when it is due", async () => {
  const player = new Player();
  player.lead = 2;
  player.skip(2);
  await player.play(3, [1, 2]);
  const playing = player.play(1, [1, 2]);
  expect(player.shown.at(-1)).toEqual(["0/3", `${TOP_OF_1}/3`, `${trackOf(2, 2)}/3`]);
  await playing;
});

test("a tile that is sent out of view has its reference frames decoded, and is entered by what is left", async () => {
  const player = new Player();
  player.far = [1];
  await player.play(13, []);
  expect([fedOf(TOP_OF_1).filter((frame) => frame % 2), fedOf(trackOf(1, 0))]).toEqual([[], []]);
  platform.fed = [];
  await player.play(1, [1]);
  expect([fedOf(TOP_OF_1), player.tiles]).toEqual([[12, 13], [1]]);
});

test("a decoder error costs one track until its next keyframe, which is decoded in software", async () => {
  platform.software = "works";
  platform.broken.add(`${TOP_OF_1}/12`);
  const player = new Player();
  await player.play(14, [1, 2]);
  expect(player.shown.at(-1)).toContain(`${trackOf(1, 0)}/13`);
  await player.play(3, [1, 2]);
  expect(player.shown.at(-1)).toContain(`${TOP_OF_1}/16`);
  expect([...platform.open].at(-1)?.config?.hardwareAcceleration).toBe("prefer-software");
  expect(player.device.decoders).toEqual(NO_DECODER_LIMIT);
});

test("a tile that is decoded too late is left out of its picture, and appears in no later one", async () => {
  const player = new Player();
  await player.play(1, [1]);
  platform.slow.add(`${TOP_OF_1}/1`);
  expect((await player.play(6, [1]))[0]).toEqual(["0/1"]);
  await player.play(15, [1]);
  expect(player.tiles).toEqual([1]);
});

test.each(REFUSALS.flatMap((it) => [[it, "absent"] as const, [it, "fails"] as const]))(
  "eight decoders, a ninth refused by %s, and software that is %s, serve the seven tiles most needed",
  async (refusal, software) => {
    Object.assign(platform, { slots: 8, refusal, software });
    const player = new Player();
    await player.play(90, TILES);
    expect([player.device.decoders.most, player.tiles]).toEqual([8, TILES.slice(0, 7)]);
    // Tiles that have left the view give up their decoders.
    expect((await player.play(10, TILES.toReversed())).length).toBeGreaterThan(7);
    expect(player.tiles).toEqual(TILES.slice(5));
  },
);

test.each(REFUSALS)(
  "with one decoder, and a second refused by %s, the base plays",
  async (refusal) => {
    Object.assign(platform, { slots: 1, refusal });
    const player = new Player();
    expect((await player.play(90, TILES)).length).toBeGreaterThan(87);
    expect(player.device.decoders.most).toBe(1);
  },
);

test("decoders beyond the hardware's are had in software, where there is such", async () => {
  Object.assign(platform, { slots: 4, software: "works" });
  const player = new Player();
  await player.play(10, TILES);
  expect([player.device.decoders, player.tiles]).toEqual([NO_DECODER_LIMIT, TILES]);
});

test("a base whose decoder was taken away takes that of the tile least needed", async () => {
  platform.slots = 4;
  const player = new Player();
  await player.play(10, TILES);
  platform.slots = 3;
  [...platform.open][0]?.fail("QuotaExceededError");
  expect((await player.play(10, TILES)).length).toBe(10);
  expect(player.tiles).toEqual([0, 1]);
});

test("the number of decoders comes back when the device has them again", async () => {
  platform.slots = 2;
  const player = new Player();
  await player.play(30, TILES);
  platform.slots = 20;
  await player.play(330, TILES);
  expect(player.tiles).toEqual(TILES);
});

test.each([1, 3])(
  "decoders that keep %i frames back give every picture, and are not slow",
  async (count) => {
    platform.keptBack = count;
    const player = new Player();
    await player.play(30, [1, 2]);
    expect((await player.play(90, [1, 2])).map((names) => names.length)).toEqual(Array(90).fill(3));
    // The last frame of a tile that leaves the view never comes out.
    expect((await player.play(30, [2, 3])).length).toBeGreaterThanOrEqual(25);
    expect([player.tiles, player.device.speed.step]).toEqual([[2, 3], 0]);
  },
);

test("decoders that are fast, but give each frame late, are not limited", async () => {
  platform.latencyMs = 25;
  const player = new Player();
  await player.play(300, [0, 1, 2, 3]);
  expect([player.tiles, player.device.speed.step]).toEqual([[0, 1, 2, 3], 0]);
});

test("a device that takes too long over its pictures gives up the top level", async () => {
  platform.frameMs = 5;
  const player = new Player();
  await player.play(150, [0, 1, 2]);
  expect(player.device.speed.step).toBe(0);
  await player.play(45, TILES);
  expect(limitsOf(player.device).levels).toBe(2);
});

test("a device that keeps up at rest gives up the top level when a turn's chains take long", async () => {
  vi.stubGlobal("navigator", { hardwareConcurrency: 1 });
  Object.assign(platform, { frameMs: 4, keyframeEvery: 128 });
  const player = new Player();
  await player.play(100, [0, 1, 2]);
  expect(player.device.speed.step).toBe(0);
  await player.play(20, [3, 4, 5]);
  expect(limitsOf(player.device).levels).toBe(2);
});

test("a device that is too slow even for the lowest level leaves out the tiles least needed", async () => {
  platform.frameMs = 5;
  const player = new Player();
  player.level = 0;
  await player.play(300, TILES);
  expect((await player.play(300, TILES)).length).toBeGreaterThanOrEqual(298);
  expect(player.tiles).toEqual(TILES.slice(0, 4));
});

test("a decoder goes on to a frame that refers to its keyframe only from just before it", async () => {
  const unit = (frame: number, parent: number | null) => ({
    track: BASE,
    frame,
    parent,
    bytes: Uint16Array.of(BASE, frame) as never,
  });
  const [keyframe, decoder] = [unit(0, null), new Decoder({ codec: "avc1" }, () => {})];
  for (const frame of [32, 36, 100]) void decoder.decode([keyframe, unit(frame, 0)]);
  expect(fedOf(BASE)).toEqual([0, 32, 36, 0, 100]);
});

test("the buffer keeps a chain for as long as it can be needed, and no longer", () => {
  const units = new UnitBuffer(128);
  for (let frame = 0; frame < 8; frame++) stock(units, frame);
  units.advance(128);
  expect(units.chain(BASE, 7)?.map((unit) => unit.frame)).toEqual([0, 4, 6, 7]);
  units.advance(129);
  expect(units.chain(BASE, 7)).toBeUndefined();
});

test("a track's units go once the picture has reached its next keyframe", () => {
  const units = new UnitBuffer(512);
  for (let frame = 0; frame < 20; frame++) stock(units, frame);
  units.advance(15);
  expect(units.chain(BASE, 15)).toBeDefined();
  units.advance(17);
  expect([units.get(BASE, 12), units.chain(BASE, 17)?.length]).toEqual([undefined, 2]);
});

test.each([0, 1, 3, 10])("a paused picture ends sharp after steps %d ms apart", async (gapMs) => {
  const shown: string[][] = [];
  const pipeline: Pipeline = new ReplayPipeline(
    TAKE,
    "avc1",
    { decoders: NO_DECODER_LIMIT, speed: NO_SPEED_LIMIT },
    () => ({ inView: [1], near: [], far: [] }),
    (decoded) => {
      shown.push(imagesOf(decoded).map(nameOf));
      setTimeout(() => pipeline.onTaken(), 100);
    },
    () => {},
  );
  for (let frame = 0; frame <= 8; frame++) {
    stock(pipeline.units, frame);
    pipeline.offer({ frame, dueMs: 0 });
    await vi.advanceTimersByTimeAsync(frame === 0 ? 1000 : gapMs);
  }
  pipeline.offer({ frame: 8, dueMs: 0 });
  await vi.advanceTimersByTimeAsync(20);
  platform.slow.add(`${TOP_OF_1}/8`);
  await vi.advanceTimersByTimeAsync(3000);
  expect(shown.at(-1)).toEqual([`${BASE}/8`, `${TOP_OF_1}/8`]);
});

test("the camera's own stream is given up when the page has stood still for too long to follow it", async () => {
  platform.software = "works";
  const original = new OriginalDecoder(TAKE, { decoders: NO_DECODER_LIMIT, speed: NO_SPEED_LIMIT });
  const arrive = (frame: number) => {
    const bytes = Uint16Array.of(ORIGINAL, frame, 0, 0, 0, 0, 0) as never;
    original.add({ track: ORIGINAL, frame, parent: frame ? frame - 1 : null, bytes });
    original.advance(frame);
  };
  for (let frame = 0; frame < 100; frame++) {
    arrive(frame);
    void original.decode(frame);
    await vi.advanceTimersByTimeAsync(FRAME_MS);
  }
  expect(original.isWanted).toBe(true);
  for (let frame = 100; frame < 170; frame++) arrive(frame);
  expect(original.isWanted).toBe(false);
});
