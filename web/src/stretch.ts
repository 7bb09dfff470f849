/**
 * Makes a piece of sound a little longer or shorter without changing its pitch, as the accelerate
 * and pre-emptive expand operations of WebRTC's NetEq do: by one period of its waveform.
 */

/** The period is sought between these shares of the piece: 2.5 and 10 ms of an Opus packet. */
const PERIOD = { least: 1 / 8, most: 1 / 2 };

/** The shift at which the start of a piece is most like itself. */
export function periodOf(samples: Float32Array): number {
  const span = Math.floor(samples.length * PERIOD.most);
  let [best, leastError] = [span, Number.POSITIVE_INFINITY];
  for (let shift = Math.ceil(samples.length * PERIOD.least); shift <= span; shift++) {
    let error = 0;
    for (let at = 0; at < span; at += 4) {
      error += ((samples[at] ?? 0) - (samples[at + shift] ?? 0)) ** 2;
    }
    if (error < leastError) [best, leastError] = [shift, error];
  }
  return best;
}

/** The channels with one period repeated or left out. They begin and end as before. */
export function stretch(channels: readonly Float32Array[], way: "longer" | "shorter") {
  const period = periodOf(channels[0] ?? new Float32Array());
  // From `start` on, the output fades into a copy of the input that is shifted by the period.
  const [start, shift] = way === "longer" ? [period, -period] : [0, period];
  return channels.map((samples) =>
    Float32Array.from({ length: samples.length - shift }, (_, at) => {
      const faded = Math.min(Math.max((at - start) / period, 0), 1);
      return (samples[at] ?? 0) * (1 - faded) + (samples[at + shift] ?? 0) * faded;
    }),
  );
}
