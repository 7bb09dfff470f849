/**
 * Decodes Opus on a thread that may be busy. There a browser's decoder finishes about one chunk for
 * each redraw, which can be fewer than arrive. So the packets that have had to wait are joined into
 * one (RFC 6716, section 3.2.5), and the oldest are dropped if even that is too slow.
 */

import type { LibOpus } from "./libopus";

const RATE_HZ = 48_000;
const PACKET_S = 0.02;
/** One packet holds at most 120 ms, and one frame 1,275 bytes. */
const MAX_JOINED = 6;
const MAX_FRAME_BYTES = 1275;
/** The configurations whose frames last 20 ms (RFC 6716, table 2). */
const CONFIGS = [1, 5, 9, 13, 15, 19, 23, 27, 31];

/** An Opus packet. Packet `number` starts that many times 20 ms after the first. */
export interface Packet {
  readonly number: number;
  readonly bytes: Uint8Array;
}

/** The samples of one packet, for each channel. */
export type Channels = Float32Array<ArrayBuffer>[];

/** Whether a packet is one frame of 20 ms, and of the same kind as `first`. */
function isJoinable({ bytes }: Packet, first: Packet): boolean {
  const toc = bytes[0] ?? 3;
  const isOneFrame = toc % 4 === 0 && bytes.length <= 1 + MAX_FRAME_BYTES;
  return isOneFrame && toc === first.bytes[0] && CONFIGS.includes(toc >> 3);
}

/** One packet of code 3 with the frames of all these. */
function join(packets: readonly Packet[]): Uint8Array {
  const frames = packets.map(({ bytes }) => [...bytes.subarray(1)]);
  const lengths = frames.slice(0, -1).flatMap(({ length }) => {
    return length < 252 ? [length] : [252 + (length % 4), (length - 252) >> 2];
  });
  const toc = (packets[0]?.bytes[0] ?? 0) | 3;
  return Uint8Array.from([toc, 0x80 | frames.length, ...lengths, ...frames.flat()]);
}

/** The decoder of one stream. */
export interface OpusDecoder {
  /** False once it has been closed, as it is by an error. */
  readonly isOpen: boolean;
  push(packet: Packet): void;
  close(): void;
}

type Play = (number: number, channels: Channels) => void;

/** The browser's decoder, or where it has none, as in Safari before 26, our own. */
export function openOpusDecoder(channels: number, maxWaiting: number, play: Play): OpusDecoder {
  return "AudioDecoder" in globalThis
    ? new BrowserDecoder(channels, maxWaiting, play)
    : new OwnDecoder(channels, play);
}

/** Decodes each packet at once. Those that come while libopus is being loaded are dropped. */
class OwnDecoder implements OpusDecoder {
  isOpen = true;
  private decoder: LibOpus | undefined;

  constructor(
    channels: number,
    private readonly play: Play,
  ) {
    this.load(channels).catch((error) => console.warn("panorelay: cannot load libopus.js", error));
  }

  push({ number, bytes }: Packet): void {
    const decoded = this.decoder?.decodeFrame(bytes);
    if (decoded?.samplesDecoded) this.play(number, decoded.channelData as Channels);
  }

  close(): void {
    this.decoder?.free();
    [this.isOpen, this.decoder] = [false, undefined];
  }

  private async load(channels: number): Promise<void> {
    const { LibOpus } = await import("./libopus");
    const decoder = new LibOpus({ channels });
    await decoder.ready;
    this.decoder = decoder;
    if (!this.isOpen) this.close();
  }
}

class BrowserDecoder implements OpusDecoder {
  private readonly decoder: AudioDecoder;
  private readonly waiting: Packet[] = [];
  /** For each chunk that is in the decoder, the numbers of its packets. */
  private readonly chunks: number[][] = [];

  constructor(
    numberOfChannels: number,
    private readonly maxWaiting: number,
    private readonly play: Play,
  ) {
    this.decoder = new AudioDecoder({ output: (data) => this.onOutput(data), error: () => {} });
    this.decoder.configure({ codec: "opus", sampleRate: RATE_HZ, numberOfChannels });
    this.decoder.ondequeue = () => this.feed();
  }

  get isOpen(): boolean {
    return this.decoder.state === "configured";
  }

  push(packet: Packet): void {
    if (this.waiting.push(packet) > this.maxWaiting) this.waiting.shift();
    this.feed();
  }

  close(): void {
    if (this.isOpen) this.decoder.close();
  }

  private feed(): void {
    const [first] = this.waiting;
    if (!first || !this.isOpen || this.decoder.decodeQueueSize > 0) return;
    const end = this.waiting.findIndex((it, nth) => nth === MAX_JOINED || !isJoinable(it, first));
    const packets = this.waiting.splice(0, end < 0 ? MAX_JOINED : Math.max(end, 1));
    const data = packets.length > 1 ? join(packets) : first.bytes;
    const timestamp = Math.round(first.number * PACKET_S * 1e6);
    this.chunks.push(packets.map((it) => it.number));
    this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data }));
  }

  private onOutput(data: AudioData): void {
    const numbers = this.chunks.shift() ?? [];
    const length = Math.floor(data.numberOfFrames / numbers.length);
    const channels = Array.from({ length: data.numberOfChannels }, (_, planeIndex) => {
      const samples = new Float32Array(data.numberOfFrames);
      data.copyTo(samples, { planeIndex, format: "f32-planar" });
      return samples;
    });
    data.close();
    for (const [nth, number] of numbers.entries()) {
      this.play(
        number,
        channels.map((it) => it.slice(nth * length, (nth + 1) * length)),
      );
    }
    this.feed();
  }
}
