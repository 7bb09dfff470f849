/** Plays a recording's sound, and the voices that its units of sound carry, by the replay's clock. */

import type { Unit } from "../media";
import { type Channels, type OpusDecoder, openOpusDecoder, type Packet } from "../opus";
import { packetsOf } from "../sound";
import { stretch } from "../stretch";
import { PACKET_S, Repeats, type Spoken, speechOf } from "./speech";

const RATE_HZ = 48_000;
/** Sound is decoded this far ahead of the picture. */
const AHEAD_S = 0.25;
/** It begins anew once the two are this far apart, by the most punctual frame of so long a time. */
const DRIFT = { maxS: 0.07, windowS: 1 };
/** The most packets that wait for a decoder. One unit may have seconds of a voice. */
const MAX_UNDECODED = 4096;
/** A voice that lacks more packets than this in a row has paused. */
const MAX_MISSING = 5;

/** One stretch of playing: where sound goes, how fast, and when the take's start would have been heard. */
interface Run {
  readonly output: GainNode;
  readonly speed: number;
  readonly originS: number;
  /** The frame at which it began. */
  readonly first: number;
  /** How much longer than recorded the frames that have been decoded stand: all, and those before each. */
  heldS: number;
  readonly heldBefore: Map<number, number>;
  /** The least by which the picture has been behind since a time. A busy page hears of frames late. */
  drift: { leastS: number; sinceS: number };
}

/** The camera's sound, or one voice. Packet `n` is heard `n` times 20 ms after the run's origin. */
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
      this.decoder = openOpusDecoder(this.channels, MAX_UNDECODED, (...it) => this.play(...it));
    this.decoder.push(packet);
  }

  /** A voice goes on by its speaker's clock, and after a pause starts where it reached the camera. */
  pushVoice({ index, afterS, bytes }: Spoken, frameS: number, earliestS: number): void {
    const step = index - this.last.index;
    if (step <= 0 && step > -1 / PACKET_S) return;
    const spoken = Math.round((frameS + Math.max(afterS, earliestS)) / PACKET_S);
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
  /** A seek replaces it. */
  repeats = new Repeats();
  private readonly units = new Map<number, Uint8Array>();
  private context: AudioContext | undefined;
  private run: Run | undefined;
  /** By speaker. The camera is -1. */
  private readonly streams = new Map<number, Stream>();
  /** By frame, when its voices end, in frames. A run that begins before that needs its unit. */
  private readonly ends = new Map<number, number>();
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
    for (const old of this.units.keys()) {
      if ((this.ends.get(old) ?? old) >= frame) continue;
      this.units.delete(old);
      this.ends.delete(old);
    }
    const { context } = this;
    if (context?.state !== "running") return;
    const nowS = context.currentTime;
    const drift = { leastS: Number.POSITIVE_INFINITY, sinceS: nowS };
    let originS = nowS + PACKET_S - frame / fps;
    if (this.run) {
      const { heldBefore, heldS, drift: seen } = this.run;
      const apartS = originS - this.run.originS - (heldBefore.get(frame) ?? heldS) / speed;
      heldBefore.delete(frame - 1);
      seen.leastS = Math.min(seen.leastS, apartS);
      if (nowS - seen.sinceS >= DRIFT.windowS || apartS < -AHEAD_S) {
        this.run.drift = drift;
        if (Math.abs(seen.leastS) > DRIFT.maxS) {
          originS -= apartS - seen.leastS;
          this.stop();
        }
      }
    }
    if (!this.run) {
      const output = new GainNode(context);
      output.connect(context.destination);
      this.run = {
        output,
        speed,
        originS,
        first: frame,
        heldS: 0,
        heldBefore: new Map(),
        drift,
      };
      const earlier = [...this.units.keys()].filter((it) => it < frame).sort((a, b) => a - b);
      for (const old of earlier) this.decode(old, speed / fps, this.run);
    }
    this.next = Math.max(this.next, frame);
    while (this.next <= frame + Math.ceil(AHEAD_S * fps) && this.units.has(this.next))
      this.decode(this.next++, speed / fps, this.run);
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
    this.ends.clear();
  }

  private decode(frame: number, intervalS: number, run: Run): void {
    const unit = this.units.get(frame);
    if (!unit) return;
    const streamOf = (speaker: number) => {
      const stream = this.streams.get(speaker) ?? new Stream(speaker < 0 ? 2 : 1, run);
      this.streams.set(speaker, stream);
      return stream;
    };
    const [{ voices, holdS, lastsS }, { heldS }] = [speechOf(unit, intervalS), run];
    for (const { number, bytes } of packetsOf(unit))
      streamOf(-1).push({ number: number + Math.round(heldS / PACKET_S), bytes });
    const earliestS = frame === run.first ? 0 : -AHEAD_S / 2;
    for (const voice of voices.filter((it) => this.repeats.isNew(it)))
      streamOf(voice.speaker).pushVoice(voice, frame * intervalS + heldS, earliestS);
    if (holdS === 0) this.ends.set(frame, frame + lastsS / intervalS);
    run.heldBefore.set(frame, heldS);
    run.heldS += holdS;
  }
}
