/** Plays a take's sound in step with its pictures. */

import type { Take, Unit } from "./media";

const RATE_HZ = 48_000;
const CHANNELS = 2;
const PACKET_S = 0.02;
/** Sound may drift this far from the picture before it is moved, which clicks. */
const SLACK_S = 0.06;
/** A frame that is due reaches the screen about this much later. */
const DRAW_S = 0.03;
/** Units come about twice this long before they are due, so sound may be sent ahead by this. */
const MAX_LEAD_S = 0.12;

/** An Opus packet. Packet `number` starts that many times 20 ms after the take's frame 0. */
export interface Packet {
  readonly number: number;
  readonly bytes: Uint8Array;
}

/** The packets in a unit of sound: the first one's number, then each after its length. */
export function packetsOf(unit: Uint8Array): Packet[] {
  const view = new DataView(unit.buffer, unit.byteOffset, unit.length);
  const packets: Packet[] = [];
  for (let at = 4; at + 2 <= unit.length; at += 2 + view.getUint16(at)) {
    const bytes = unit.subarray(at + 2, at + 2 + view.getUint16(at));
    packets.push({ number: view.getUint32(0) + packets.length, bytes });
  }
  return packets;
}

/** Whether this browser can decode sound. */
export const canPlaySound = () => "AudioDecoder" in globalThis;

/** A loudspeaker. Make it in a click or a tap, or the browser keeps it silent. */
export class Speaker {
  private readonly context = new AudioContext({ sampleRate: RATE_HZ });
  private decoder: AudioDecoder | undefined;
  /** When each packet that is in the decoder is to start, on the context's clock. */
  private starts: number[] = [];
  /** When the take's frame 0 would have been played. */
  private originS = Number.NEGATIVE_INFINITY;
  private take: Take | undefined;
  /** By frame: the units that wait for an earlier one, since Opus is decoded in order. */
  private readonly waiting = new Map<number, Unit>();
  /** The first frame whose sound has not been decoded. */
  private next = 0;

  /** Notes that a frame is due now, and queues the sound that has come for those after it. */
  follow(take: Take, frame: number, units: readonly Unit[]): void {
    const { state, currentTime, outputLatency = 0 } = this.context;
    if (state !== "running") return;
    // Behind wireless headphones, sound cannot be early enough: it is late rather than lost.
    const originS = currentTime + DRAW_S - Math.min(outputLatency, MAX_LEAD_S) - frame / take.fps;
    if (Math.abs(originS - this.originS) > SLACK_S) {
      // On a whole sample, so that one packet joins the next exactly.
      this.originS = Math.round(originS * RATE_HZ) / RATE_HZ;
    }
    if (take !== this.take) this.waiting.clear();
    this.next = take === this.take ? Math.max(this.next, frame + 1) : frame + 1;
    this.take = take;
    for (const unit of units) this.waiting.set(unit.frame, unit);
    for (let unit = this.waiting.get(this.next); unit; unit = this.waiting.get(++this.next)) {
      this.decode(unit.bytes);
    }
    for (const old of this.waiting.keys()) if (old < this.next) this.waiting.delete(old);
  }

  close(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    void this.context.close();
  }

  private decode(unit: Uint8Array): void {
    if (this.decoder?.state !== "configured") {
      // An error closes a decoder. It costs what was queued, and the next unit opens another.
      this.decoder = new AudioDecoder({ output: (data) => this.play(data), error: () => {} });
      this.decoder.configure({ codec: "opus", sampleRate: RATE_HZ, numberOfChannels: CHANNELS });
      this.starts = [];
    }
    for (const { number, bytes } of packetsOf(unit)) {
      const timestamp = Math.round(number * PACKET_S * 1e6);
      this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data: bytes }));
      this.starts.push(this.originS + number * PACKET_S);
    }
  }

  private play(data: AudioData): void {
    const startS = this.starts.shift() ?? 0;
    if (startS >= this.context.currentTime) {
      const { numberOfChannels, numberOfFrames, sampleRate } = data;
      const buffer = new AudioBuffer({ numberOfChannels, length: numberOfFrames, sampleRate });
      for (let planeIndex = 0; planeIndex < numberOfChannels; planeIndex++) {
        data.copyTo(buffer.getChannelData(planeIndex), { planeIndex, format: "f32-planar" });
      }
      const source = new AudioBufferSourceNode(this.context, { buffer });
      source.connect(this.context.destination);
      source.start(startS);
    }
    data.close();
  }
}
