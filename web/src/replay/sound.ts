/** Plays a recording's sound, and the voices that its units of sound carry, by the replay's clock. */

import type { Unit } from "../media";
import { type Channels, type OpusDecoder, openOpusDecoder, type Packet } from "../opus";
import { packetsOf } from "../sound";
import { stretch } from "../stretch";

const RATE_HZ = 48_000;
const PACKET_S = 0.02;
/** Sound is decoded this far ahead of the picture, and begins anew if the two are so far apart. */
const AHEAD_S = 0.25;
/** The two highest bits of an entry's length say what it is. `crates/media/src/voices` has the format. */
const ENTRY = { kinds: 0xc000, voice: 0x8000, headerBytes: 10 };
/** A voice that lacks more packets than this in a row has paused. */
const MAX_MISSING = 5;

/** 20 ms of somebody's voice, and when it was spoken, in seconds after its frame. */
export interface Spoken {
  readonly speaker: number;
  readonly index: number;
  readonly afterS: number;
  readonly bytes: Uint8Array;
}

export function voicesOf(unit: Uint8Array): Spoken[] {
  const [view, voices] = [new DataView(unit.buffer, unit.byteOffset, unit.length), [] as Spoken[]];
  for (let at = 4; at + 2 <= unit.length; ) {
    const [word, start] = [view.getUint16(at), at + 2];
    at = start + (word & ~ENTRY.kinds);
    const bytes = unit.subarray(start + ENTRY.headerBytes, at);
    if ((word & ENTRY.kinds) !== ENTRY.voice || bytes.length === 0) continue;
    const afterS = view.getInt16(start + 8) / 1000 - PACKET_S;
    voices.push({
      speaker: view.getUint32(start),
      index: view.getUint32(start + 4),
      afterS,
      bytes,
    });
  }
  return voices;
}

/** One stretch of playing: where sound goes, how fast, and when the take's start would have been heard. */
interface Run {
  readonly output: GainNode;
  readonly speed: number;
  readonly originS: number;
}

/** The camera's sound, or one voice. Packet `n` is heard `n` times 20 ms into the take. */
class Stream {
  private decoder: OpusDecoder | undefined;
  /** A packet that waits for the next, since a low voice's period can be found only in two. */
  private held: Channels | undefined;
  private endS = 0;
  /** The index of a voice's last packet, and the number that it was given. */
  private last = { index: Number.NaN, number: 0 };

  constructor(
    private readonly channels: number,
    private readonly run: Run,
  ) {}

  push(packet: Packet): void {
    if (!this.decoder?.isOpen)
      this.decoder = openOpusDecoder(this.channels, 1 / PACKET_S, (...it) => this.play(...it));
    this.decoder.push(packet);
  }

  /** A voice goes on by its speaker's clock, and after a pause starts where it reached the camera. */
  pushVoice({ index, afterS, bytes }: Spoken, frameS: number): void {
    const step = index - this.last.index;
    if (step <= 0 && step > -1 / PACKET_S) return;
    const spoken = Math.round((frameS + Math.max(afterS, -AHEAD_S / 2)) / PACKET_S);
    const goesOn =
      step > 0 && step <= MAX_MISSING && spoken - this.last.number < AHEAD_S / PACKET_S;
    const number = goesOn ? this.last.number + step : Math.max(spoken, this.last.number + 1);
    this.last = { index, number };
    this.push({ number, bytes });
  }

  close(): void {
    this.decoder?.close();
  }

  private play(number: number, decoded: Channels): void {
    const { output, speed, originS } = this.run;
    const { held } = this;
    this.held = speed > 1 && !held ? decoded : undefined;
    if (this.held) return;
    let channels =
      held?.map((it, nth) => Float32Array.of(...it, ...(decoded[nth] ?? []))) ?? decoded;
    const lengthS = () => (channels[0]?.length ?? 0) / RATE_HZ;
    const dueEndS = originS + ((number + 1) * PACKET_S) / speed;
    const dueS = dueEndS - lengthS() / speed;
    if (dueS < output.context.currentTime) return;
    // On a whole sample, so that one piece joins the next exactly.
    const follows = Math.abs(dueS - this.endS) < PACKET_S * 0.75;
    const startS = Math.round((follows ? this.endS : dueS) * RATE_HZ) / RATE_HZ;
    while (speed > 1 && startS + lengthS() > dueEndS + PACKET_S / 4)
      channels = stretch(channels, "shorter");
    this.endS = startS + lengthS();
    const buffer = output.context.createBuffer(channels.length, channels[0]?.length ?? 0, RATE_HZ);
    for (const [index, samples] of channels.entries()) buffer.copyToChannel(samples, index);
    const source = new AudioBufferSourceNode(output.context, { buffer });
    source.connect(output);
    source.start(startS);
  }
}

/** It keeps the units that are yet to be heard even while it is off, since no relay sends one twice. */
export class Soundtrack {
  private readonly units = new Map<number, Uint8Array>();
  private context: AudioContext | undefined;
  private run: Run | undefined;
  /** By speaker. The camera is -1. */
  private readonly streams = new Map<number, Stream>();
  /** The first frame whose sound has not been decoded. */
  private next = 0;

  get isOn(): boolean {
    return this.context !== undefined;
  }

  /** Only a click or a tap can turn it on. */
  set isOn(on: boolean) {
    this.stop();
    void this.context?.close();
    this.context = on ? new AudioContext({ sampleRate: RATE_HZ }) : undefined;
  }

  push({ frame, bytes }: Unit): void {
    this.units.set(frame, bytes);
  }

  /** Notes that a frame is shown now, of a take that is played at `fps`, which is `speed` times its own. */
  onShown(frame: number, fps: number, speed: number): void {
    for (const old of this.units.keys()) if (old < frame) this.units.delete(old);
    const { context } = this;
    if (context?.state !== "running") return;
    const originS = context.currentTime + PACKET_S - frame / fps;
    if (!this.run || Math.abs(originS - this.run.originS) > AHEAD_S) {
      this.stop();
      this.run = { output: new GainNode(context), speed, originS };
      this.run.output.connect(context.destination);
    }
    this.next = Math.max(this.next, frame);
    for (; this.next <= frame + Math.ceil(AHEAD_S * fps); this.next++) {
      const unit = this.units.get(this.next);
      if (!unit) break;
      this.decode(unit, (this.next * speed) / fps, this.run);
    }
  }

  /** Falls silent at once, until the next frame is shown. */
  stop(): void {
    this.run?.output.disconnect();
    for (const stream of this.streams.values()) stream.close();
    this.streams.clear();
    [this.run, this.next] = [undefined, 0];
  }

  /** Forgets all that it has, after a seek. */
  clear(): void {
    this.stop();
    this.units.clear();
  }

  private decode(unit: Uint8Array, frameS: number, run: Run): void {
    const streamOf = (speaker: number) => {
      const stream = this.streams.get(speaker) ?? new Stream(speaker < 0 ? 2 : 1, run);
      this.streams.set(speaker, stream);
      return stream;
    };
    for (const packet of packetsOf(unit)) streamOf(-1).push(packet);
    for (const voice of voicesOf(unit)) streamOf(voice.speaker).pushVoice(voice, frameS);
  }
}
