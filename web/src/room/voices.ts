/**
 * Plays other participants' voices, each through a jitter buffer of its own. A packet that
 * is lost or late is concealed by repeating the last pitch period as it fades, as in ITU-T G.711,
 * appendix I. WebCodecs gives no access to the concealment of Opus itself.
 */

import { type Channels, type OpusDecoder, openOpusDecoder } from "../opus";
import { periodOf, stretch } from "../stretch";
import { CONTEXT_OPTIONS, PACKET_S, RATE_HZ } from "./microphone";

/** How long the first packet of a talkspurt waits: time for jitter, and for a redundant copy. */
const DELAY_S = 0.06;
/** A voice that has come to be buffered for longer than this is played faster. */
const MAX_DELAY_S = 0.16;
/** Relays pass on no more than this of speech that was held up. */
const MAX_BACKLOG_S = 12;
/** A concealment fades to silence in this long. */
const FADE_S = 0.1;
/** The most packets of a voice that wait for the decoder. A relay may send 20 at once. */
const MAX_UNDECODED = 24;
/** A voice that has been silent for this long gives up its decoder. */
const IDLE_S = 10;

/**
 * When to play each packet of one speaker. The delay is set anew for each talkspurt, as in Ramjee
 * et al., 1994, so that a change of delay falls into a silence. Speech that was held up is played
 * whole, and catches up by shorter silences and packets, as in WebRTC's NetEq.
 */
export class VoiceClock {
  /** When the last packet ends. Whoever shortens that packet moves this. */
  endS = Number.NEGATIVE_INFINITY;
  private index = Number.NaN;

  /** When to play a packet that is ready at `nowS`, or undefined if it is to be dropped. */
  schedule(index: number, nowS: number): number | undefined {
    const step = index - this.index;
    if (step <= 0 && step > -1 / PACKET_S) return undefined;
    this.index = index;
    const silenceS = step > 0 ? Math.min((step - 1) * PACKET_S, MAX_DELAY_S) : MAX_DELAY_S;
    let atS = this.endS + silenceS;
    if (silenceS === MAX_DELAY_S || atS < nowS) atS = Math.max(atS, nowS + DELAY_S);
    if (atS - nowS > MAX_BACKLOG_S) return undefined;
    this.endS = atS + PACKET_S;
    return atS;
  }
}

interface Voice {
  readonly decoder: OpusDecoder;
  readonly clock: VoiceClock;
  heardS: number;
  /** Its latest packet, which goes on as a concealment until the next starts. */
  latest?: { source: AudioBufferSourceNode; endS: number };
}

/** A loudspeaker for voices. It stays silent until the user has clicked, tapped or typed. */
export class Voices {
  private readonly context = new AudioContext(CONTEXT_OPTIONS);
  /** All voices, mixed. A page may connect it to a meter or a recorder too. */
  readonly output = new GainNode(this.context);
  private readonly voices = new Map<number, Voice>();

  constructor(signal: AbortSignal) {
    this.output.connect(this.context.destination);
    for (const type of ["pointerup", "keydown"]) {
      addEventListener(type, () => this.context.resume(), { signal, capture: true });
    }
    signal.addEventListener("abort", () => this.context.close());
  }

  get isRunning(): boolean {
    return this.context.state === "running";
  }

  play(from: number, index: number, data: Uint8Array): void {
    const { currentTime } = this.context;
    if (!this.isRunning) return;
    for (const [id, { decoder, heardS }] of this.voices) {
      if (currentTime - heardS > IDLE_S) decoder.close();
      if (!decoder.isOpen) this.voices.delete(id);
    }
    const voice = this.voices.get(from) ?? this.open(from);
    voice.heardS = currentTime;
    voice.decoder.push({ number: index, bytes: data });
  }

  private open(from: number): Voice {
    // An error closes a decoder, and the next packet opens another.
    const decoder = openOpusDecoder(1, MAX_UNDECODED, (index, it) => this.start(voice, index, it));
    const voice: Voice = { decoder, clock: new VoiceClock(), heardS: 0 };
    this.voices.set(from, voice);
    return voice;
  }

  private start(voice: Voice, index: number, [whole]: Channels): void {
    // A longer packet than 20 ms would let one speaker drown the others.
    if (whole?.length !== RATE_HZ * PACKET_S) return;
    // Only now, because a busy device can hold a packet in the decoder for longer than the jitter buffer lasts.
    const nowS = this.context.currentTime;
    const dueS = voice.clock.schedule(index, nowS);
    if (dueS === undefined) return;
    // Shortening every second packet by a pitch period makes speech up to a third faster.
    const isHurried = dueS - nowS > MAX_DELAY_S && index % 2 === 0;
    const [samples = whole] = isHurried ? stretch([whole], "shorter") : [];
    const lengthS = samples.length / RATE_HZ;
    voice.clock.endS = dueS + lengthS;
    const buffer = new AudioBuffer({ length: samples.length, sampleRate: RATE_HZ });
    buffer.copyToChannel(samples, 0);
    // On a whole sample, so that one packet joins the next exactly.
    const atS = Math.round(dueS * RATE_HZ) / RATE_HZ;
    const loopStart = lengthS - periodOf(samples) / RATE_HZ;
    const loop = { loop: true, loopStart, loopEnd: lengthS };
    const source = new AudioBufferSourceNode(this.context, { buffer, ...loop });
    const fade = new GainNode(this.context);
    fade.gain.setValueAtTime(1, atS + lengthS).linearRampToValueAtTime(0, atS + lengthS + FADE_S);
    source.connect(fade).connect(this.output);
    source.onended = () => fade.disconnect();
    source.start(atS);
    source.stop(atS + lengthS + FADE_S);
    if (voice.latest && atS < voice.latest.endS) voice.latest.source.stop(atS);
    voice.latest = { source, endS: atS + lengthS + FADE_S };
  }
}
