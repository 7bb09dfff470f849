/** The microphone, with the browser's echo cancelling, as packets of Opus while somebody talks. */

import { Blocked, isWithheld, policyLacks } from "../policy";

export const RATE_HZ = 48_000;
export const PACKET_S = 0.02;
/** Buffers of 5 ms, half the usual size, at both ends save about 20 ms from mouth to ear. */
export const CONTEXT_OPTIONS = { sampleRate: RATE_HZ, latencyHint: 0.005 };
/** Wideband speech. Each packet is sent twice. */
const BITRATE = 16_000;
/** Packets with less than this root mean square are silence: -50 dBFS. */
const SILENCE = 0.003;
/** How many packets are still sent after the last sound, so that words keep their ends. */
const HANGOVER = 15;
/** Indexes count from the last multiple of this before the page was loaded, which keeps them short. */
const CLOCK_PERIOD_MS = 6 * 3600_000;

/** Runs on the audio thread, and posts each 20 ms of samples. */
const WORKLET = `registerProcessor("packets", class extends AudioWorkletProcessor {
  samples = new Float32Array(${RATE_HZ * PACKET_S});
  length = 0;
  process([[input = []]]) {
    for (const sample of input) {
      this.samples[this.length++] = sample;
      if (this.length < this.samples.length) continue;
      this.port.postMessage(this.samples);
      this.length = 0;
    }
    return true;
  }
});`;

/** Whether this browser can send a voice. */
export const canSpeak = () => "AudioEncoder" in globalThis && navigator.mediaDevices !== undefined;

/** Why {@link capture} has failed, as a sentence for the user. */
export function explainFailure(error: Error): string {
  if (error instanceof Blocked) return error.message;
  if (isWithheld("microphone") || error.name === "SecurityError") {
    return "This site, or the frame that the call is in, does not allow the microphone.";
  }
  if (error.name === "NotAllowedError") return "The browser has not allowed the microphone.";
  if (error.name === "NotFoundError") return "This device has no microphone.";
  return "The microphone does not start. Another app may be using it.";
}

/**
 * Captures until `signal` aborts. `index` counts steps of 20 ms, silent ones included.
 * It rejects if the user or the browser refuses the microphone.
 */
export async function capture(
  send: (index: number, packet: Uint8Array) => void,
  signal: AbortSignal,
): Promise<void> {
  const audio = { channelCount: 1, echoCancellation: true, noiseSuppression: true };
  const stream = await navigator.mediaDevices.getUserMedia({ audio });
  const context = new AudioContext(CONTEXT_OPTIONS);
  // An encoder needs every packet to keep its state, and gives them back in order.
  const queued: (number | undefined)[] = [];
  const encoder = new AudioEncoder({
    output: (chunk) => {
      const [index, packet] = [queued.shift(), new Uint8Array(chunk.byteLength)];
      chunk.copyTo(packet);
      if (index !== undefined) send(index, packet);
    },
    error: (error) => console.warn("panorelay: the microphone's encoder has failed", error),
  });
  const stop = () => {
    for (const track of stream.getTracks()) track.stop();
    if (encoder.state !== "closed") encoder.close();
    void context.close();
  };
  if (signal.aborted) return stop();
  signal.addEventListener("abort", stop);
  encoder.configure({ codec: "opus", sampleRate: RATE_HZ, numberOfChannels: 1, bitrate: BITRATE });

  await context.audioWorklet
    .addModule(`data:text/javascript,${encodeURIComponent(WORKLET)}`)
    .catch(() => {
      throw new Blocked(policyLacks("data:", "script-src"));
    });
  const node = new AudioWorkletNode(context, "packets", { numberOfOutputs: 0 });
  // By the clock, so that indexes go on rising when the microphone is turned on again or the page is
  // reloaded: listeners drop an index that they have had from this participant.
  const clockMs = (performance.timeOrigin % CLOCK_PERIOD_MS) + performance.now();
  let index = Math.round(clockMs / 1000 / PACKET_S);
  let silent = HANGOVER;
  node.port.onmessage = ({ data }: MessageEvent<Float32Array<ArrayBuffer>>) => {
    if (encoder.state !== "configured") return;
    const level = Math.sqrt(data.reduce((sum, sample) => sum + sample * sample, 0) / data.length);
    silent = level < SILENCE ? silent + 1 : 0;
    index += 1;
    queued.push(silent < HANGOVER ? index : undefined);
    const samples = new AudioData({
      format: "f32",
      sampleRate: RATE_HZ,
      numberOfChannels: 1,
      numberOfFrames: data.length,
      timestamp: Math.round(index * PACKET_S * 1e6),
      data,
    });
    encoder.encode(samples);
    samples.close();
  };
  context.createMediaStreamSource(stream).connect(node);
}
