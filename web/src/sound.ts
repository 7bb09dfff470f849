/** Plays a take's sound by the playout clock, which may run a little slow or fast. */

import type { Take, Unit } from "./media";
import { type Channels, type OpusDecoder, openOpusDecoder, type Packet } from "./opus";
import { stretch } from "./stretch";

const RATE_HZ = 48_000;
const CHANNELS = 2;
const PACKET_S = 0.02;
/** Sound that has drifted this far from the picture is stretched toward it. */
const DRIFT_S = 0.015;
/** Sound that is this far from the picture, as after an outage, jumps to it. */
const JUMP_S = 0.25;
/** Sound is brought forward only if it comes this long before it plays. Else it would run dry. */
const HEADROOM_S = 0.06;
/** Sound that has run dry starts again after this long, which the audio thread needs. */
const RESTART_S = 0.01;
/** The weight of each frame's due time in the clock. A busy page hears of them unevenly. */
const SMOOTHING = 0.1;
/** The most units that wait for an earlier one. */
const MAX_WAITING = 256;
/** The most sound that waits for the decoder, beyond two units. It comes ahead of time, by the playout delay. */
const MAX_UNDECODED_S = 0.6;
/** A frame that is due reaches the screen about this much later. */
const DRAW_S = 0.03;
/** The most that sound is sent ahead, to make up for a loudspeaker's latency. */
const MAX_LEAD_S = 0.12;

/** Set in the length of a voice that is there for the recording. Live, voices come another way. */
const VOICE_FLAG = 0x8000;

/** The camera's packets in a unit of sound: the first one's number, then each after its length. */
export function packetsOf(unit: Uint8Array): Packet[] {
  const view = new DataView(unit.buffer, unit.byteOffset, unit.length);
  const packets: Packet[] = [];
  for (let at = 4; at + 2 <= unit.length; at += 2 + view.getUint16(at)) {
    if (view.getUint16(at) & VOICE_FLAG) break;
    const bytes = unit.subarray(at + 2, at + 2 + view.getUint16(at));
    packets.push({ number: view.getUint32(0) + packets.length, bytes });
  }
  return packets;
}

/** A loudspeaker. Make it in a click or a tap, or the browser keeps it silent. */
export class Speaker {
  private readonly context = new AudioContext({ sampleRate: RATE_HZ });
  private decoder: OpusDecoder | undefined;
  /** When the take's frame 0 would have been shown, on the context's clock, and when heard. */
  private pictureOriginS = Number.NaN;
  private originS = Number.NaN;
  /** By frame: the units that wait for an earlier one, since Opus is decoded in order. */
  private readonly waiting = new Map<number, Unit>();
  /** The first frame whose sound has not been decoded. */
  private next = 0;
  private take: Take | undefined;

  /** Notes that a frame is due now. The sound of earlier frames is no longer waited for. */
  onDue(take: Take, frame: number): void {
    const { state, currentTime, outputLatency = 0 } = this.context;
    if (state !== "running") return;
    if (take !== this.take) this.begin(take, frame);
    // Behind wireless headphones, sound cannot be early enough: it is late rather than lost.
    const originS = currentTime + DRAW_S - Math.min(outputLatency, MAX_LEAD_S) - frame / take.fps;
    const offS = originS - this.pictureOriginS;
    this.pictureOriginS =
      Math.abs(offS) < JUMP_S ? this.pictureOriginS + offS * SMOOTHING : originS;
    this.next = Math.max(this.next, frame);
    this.decodeWaiting();
  }

  /** Takes a unit of sound, as soon as it has arrived. */
  push(unit: Unit): void {
    if (!this.take || this.waiting.size >= MAX_WAITING) return;
    this.waiting.set(unit.frame, unit);
    this.decodeWaiting();
  }

  close(): void {
    this.decoder?.close();
    void this.context.close();
  }

  private begin(take: Take, frame: number): void {
    if (this.take) this.waiting.clear();
    this.decoder?.close();
    this.take = take;
    this.next = frame;
  }

  private decodeWaiting(): void {
    for (let unit = this.waiting.get(this.next); unit; unit = this.waiting.get(++this.next)) {
      this.decode(unit.bytes);
    }
    for (const old of this.waiting.keys()) if (old < this.next) this.waiting.delete(old);
  }

  private decode(unit: Uint8Array): void {
    if (!this.decoder?.isOpen) {
      const most = (MAX_UNDECODED_S + 2 / (this.take?.fps ?? 1)) / PACKET_S;
      // An error closes a decoder. It costs what was queued, and the next unit opens another.
      this.decoder = openOpusDecoder(CHANNELS, most, (...it) => this.play(...it));
    }
    for (const packet of packetsOf(unit)) this.decoder.push(packet);
  }

  /** Plays a packet straight after the last, stretched if that keeps it with the picture. */
  private play(number: number, decoded: Channels): void {
    const [packetS, numberOfFrames] = [number * PACKET_S, decoded[0]?.length ?? 0];
    let channels = decoded;

    const { currentTime } = this.context;
    if (!(Math.abs(this.originS - this.pictureOriginS) < JUMP_S))
      this.originS = this.pictureOriginS;
    if (this.originS + packetS < currentTime) this.originS = currentTime + RESTART_S - packetS;
    // On a whole sample, so that one packet joins the next exactly.
    this.originS = Math.round(this.originS * RATE_HZ) / RATE_HZ;
    const [startS, lateS] = [this.originS + packetS, this.originS - this.pictureOriginS];
    if (lateS < -DRIFT_S) channels = stretch(channels, "longer");
    else if (lateS > DRIFT_S && startS - currentTime > HEADROOM_S)
      channels = stretch(channels, "shorter");
    const length = channels[0]?.length ?? 0;
    this.originS += (length - numberOfFrames) / RATE_HZ;

    const buffer = new AudioBuffer({
      numberOfChannels: channels.length,
      length,
      sampleRate: RATE_HZ,
    });
    for (const [index, samples] of channels.entries()) buffer.copyToChannel(samples, index);
    const source = new AudioBufferSourceNode(this.context, { buffer });
    source.connect(this.context.destination);
    source.start(startS);
  }
}
