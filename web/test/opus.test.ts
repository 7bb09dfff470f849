import { afterEach, expect, test, vi } from "vitest";
import type { Take, Unit } from "../src/media";
import { Soundtrack } from "../src/replay/sound";
import { Voices } from "../src/room/voices";
import { Speaker } from "../src/sound";

afterEach(() => vi.unstubAllGlobals());

/** The frames of an Opus packet of code 0, or of code 3 with lengths (RFC 6716, section 3.2). */
function framesOf([toc = 0, ...rest]: Uint8Array): number[][] {
  if (toc % 4 === 0) return [rest];
  const next = () => rest.shift() ?? 0;
  const lengths = Array.from({ length: next() - 0x80 - 1 }, () => {
    const first = next();
    return first < 252 ? first : first + 4 * next();
  });
  return [...lengths.map((length) => rest.splice(0, length)), rest];
}

/**
 * A page whose decoder finishes a chunk when the first of `queue` is called. A packet's samples are
 * its length. `late` has how late each was played, in seconds, by its index.
 */
function fakePage() {
  const [late, queue] = [new Map<number, number>(), [] as (() => void)[]];
  const createBuffer = (_: number, length: number) => new AudioBuffer({ length, sampleRate: 1 });
  const context = { currentTime: 0, state: "running", createBuffer };
  const param = { setValueAtTime: () => param, linearRampToValueAtTime: () => param };
  const node = class {
    gain = param;
    context = context;
    connect = (to: unknown) => to;
    stop() {}
  };
  const globals = {
    addEventListener() {},
    AudioContext: vi.fn(() => context),
    GainNode: node,
    EncodedAudioChunk: vi.fn((chunk) => chunk),
    AudioBuffer: class {
      samples: Float32Array;
      length: number;
      constructor({ length }: { length: number }) {
        [this.samples, this.length] = [new Float32Array(length), length];
      }
      getChannelData = () => this.samples;
      copyToChannel = (from: Float32Array) => this.samples.set(from);
    },
    AudioBufferSourceNode: class extends node {
      start: (atS: number) => void;
      constructor(_: unknown, { buffer }: { buffer: AudioBuffer }) {
        super();
        const index = (buffer.getChannelData(0).at(-1) ?? 0) - 1;
        this.start = (atS) => late.set(index, atS - index * 0.02);
      }
    },
    AudioDecoder: class {
      state = "configured";
      constructor(private readonly init: { output(data: unknown): void }) {}
      get decodeQueueSize() {
        return queue.length;
      }
      configure() {}
      decode({ data }: { data: Uint8Array }) {
        const samples = framesOf(data).flatMap(({ length }) => Array(960).fill(length));
        const copyTo = (to: Float32Array) => to.set(samples);
        const decoded = { numberOfFrames: samples.length, numberOfChannels: 1, copyTo, close() {} };
        queue.push(() => this.init.output(decoded));
      }
    },
  };
  for (const [name, value] of Object.entries(globals)) vi.stubGlobal(name, value);
  return { late, queue, context };
}

/** Plays 500 packets on a page whose decoder finishes one chunk for each redraw. */
function lateness(redrawMs: number): Map<number, number> {
  const { late, queue, context } = fakePage();
  const voices = new Voices(new AbortController().signal);
  for (let ms = 0, index = 0; index < 500; ms += redrawMs) {
    context.currentTime = ms / 1000;
    queue.shift()?.();
    for (; index * 20 <= ms; index++) voices.play(1, index, new Uint8Array(index + 2).fill(0x48));
  }
  return late;
}

test("a voice is played whole and in time on a page that redraws less often than packets come", () => {
  for (const redrawMs of [16, 33, 50]) {
    const late = lateness(redrawMs);
    expect(late.size).toBeGreaterThan(490);
    expect(Math.max(...late.values())).toBeLessThan(0.25);
  }
});

test("a voice does not fall behind on a page that is too slow to play all of it", () => {
  expect(Math.max(...lateness(200).values())).toBeLessThan(1);
});

test("a voice that was held up is played whole, and its delay falls back to 160 ms", () => {
  const { late, queue, context } = fakePage();
  const voices = new Voices(new AbortController().signal);
  for (let index = 0; index < 1000; index++) {
    // The second from packet 50 on comes at once, at its end.
    context.currentTime = 0.02 * (index >= 50 && index < 100 ? 100 : index);
    voices.play(1, index, new Uint8Array(index + 2).fill(0x48));
    while (queue.length > 0) queue.shift()?.();
  }
  expect([...late.keys()]).toEqual([...Array(1000).keys()]);
  expect(late.get(50)).toBeCloseTo(1.06);
  // Level samples have the shortest period, so two packets gain only 2.5 ms.
  expect(Math.max(...[...late.values()].slice(780))).toBeLessThanOrEqual(0.16 + 1e-6);
}, 60_000);

/** How many of its 100 pieces a replay of ten frames a second plays at speed 2. */
function piecesAtSpeed2(redrawMs: number): number {
  const { late, queue, context } = fakePage();
  const sound = new Soundtrack();
  sound.isOn = true;
  for (let frame = 0; frame < 40; frame++) {
    const packets = [0, 1, 2, 3, 4].map((nth) => Array(5 * frame + nth + 2).fill(0x48));
    const entries = packets.flatMap((it) => [it.length >> 8, it.length & 0xff, ...it]);
    const bytes = Uint8Array.from([0, 0, 0, 5 * frame, ...entries]);
    sound.push({ frame, bytes } as Unit);
  }
  for (let ms = 0; ms < 2000; ms += redrawMs) {
    context.currentTime = ms / 1000;
    queue.shift()?.();
    sound.onShown(Math.floor(ms / 50), 20, 2);
  }
  return late.size;
}

test("a replay at speed 2 is heard on a page that redraws 40 times a second", () => {
  expect(piecesAtSpeed2(25)).toBeGreaterThan(95);
}, 60_000);

// Its decoder could do nine tenths, but works through packets that are already too late.
test.fails("known_issue_a_replay_at_speed_2_is_silent_on_a_page_that_redraws_15_times_a_second", () => {
  expect(piecesAtSpeed2(67)).toBeGreaterThan(50);
});

test("the sound of a slow camera, which comes a second or more at a time, is decoded whole", () => {
  for (const fps of [1, 0.5]) {
    const { queue } = fakePage();
    const [speaker, count] = [new Speaker(), 50 / fps];
    const play = vi.spyOn(speaker as unknown as { play(): void }, "play").mockReturnValue();
    speaker.onDue({ fps } as Take, 0);
    for (const frame of [1, 0]) {
      const bytes = Uint8Array.from([
        0,
        0,
        0,
        frame * count,
        ...Array(count).fill([0, 2, 0x48, 1]).flat(),
      ]);
      speaker.push({ frame, bytes } as Unit);
    }
    while (queue.length > 0) queue.shift()?.();
    expect(play).toHaveBeenCalledTimes(2 * count);
  }
});
