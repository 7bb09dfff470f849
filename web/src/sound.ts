/** Plays a take's sound in step with its pictures. */

import { SOUND } from "./core/unit";
import { Malformed, Reader } from "./core/wire/bytes";
import type { Shelf } from "./picture/shelf";

const RATE_HZ = 48_000;
const CHANNELS = 2;
const PACKET_S = 0.02;
/** Sound may drift this far from the picture before it is moved, which clicks. */
const SLACK_S = 0.06;
/** Sound is handed to the browser this far ahead, if it has come: more than loudspeakers lag. */
const AHEAD_S = 0.3;

/** An Opus packet. Packet `number` starts that many times 20 ms after the take's frame 0. */
export interface Packet {
  readonly number: number;
  readonly bytes: Uint8Array;
}

/** The packets in a unit of sound. Throws {@link Malformed}. */
export function packetsOf(unit: Uint8Array): Packet[] {
  const reader = new Reader(unit);
  const first = reader.fixed(4);
  const packets: Packet[] = [];
  while (reader.peek() !== undefined) {
    packets.push({ number: first + packets.length, bytes: reader.bytes(reader.fixed(2)) });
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
  private shelf: Shelf | undefined;
  /** The first frame whose sound has not been decoded. */
  private next = 0;

  /** Notes that a frame is going onto the screen now, and queues the sound that follows it. */
  follow(shelf: Shelf, frame: number, fps: number): void {
    if (this.context.state !== "running") return;
    const originS = this.context.currentTime - (this.context.outputLatency ?? 0) - frame / fps;
    if (Math.abs(originS - this.originS) > SLACK_S) {
      // On a whole sample, so that one packet joins the next exactly.
      this.originS = Math.round(originS * RATE_HZ) / RATE_HZ;
    }
    this.next = shelf === this.shelf ? Math.max(this.next, frame + 1) : frame + 1;
    this.shelf = shelf;
    for (; this.next <= frame + 1 + AHEAD_S * fps; this.next++) {
      const unit = shelf.get(SOUND, this.next);
      if (!unit) break;
      this.decode(unit.bytes);
    }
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
    try {
      for (const { number, bytes } of packetsOf(unit)) {
        const timestamp = Math.round(number * PACKET_S * 1e6);
        this.decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data: bytes }));
        this.starts.push(this.originS + number * PACKET_S);
      }
    } catch (error) {
      if (!(error instanceof Malformed)) throw error;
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
