/** Measures a device's video decoders. */

import { type Clip, type ClipUnit, chunkOf, close, flushed } from "./clip";

/** The player never opens more. */
export const MAX_DECODERS = 33;
/** A decoder that gives no keyframe in this time counts as refused. */
const SILENCE_MS = 1500;
/** The pixel rate is measured for this long, with as many decoders as a view usually needs. */
const RATE = { spanMs: 700, decoders: 8 };
/** Time enough to decode one unit. */
const UNIT_MS = 150;

function open(config: VideoDecoderConfig, output: (frame: VideoFrame) => void): VideoDecoder {
  const decoder = new VideoDecoder({ output, error: () => {} });
  decoder.configure(config);
  return decoder;
}

const unitsOf = (clip: Clip): ClipUnit[] => clip.tracks[0]?.units ?? [];

/** How many decoders work at once. */
export async function countDecoders(clip: Clip, config: VideoDecoderConfig): Promise<number> {
  const decoders = Array.from({ length: MAX_DECODERS }, () =>
    open(config, (frame) => frame.close()),
  );
  const results = decoders.map((decoder) => {
    for (const unit of unitsOf(clip).slice(0, 1)) decoder.decode(chunkOf(unit));
    return flushed(decoder, SILENCE_MS);
  });
  const working = (await Promise.all(results)).filter(Boolean).length;
  decoders.forEach(close);
  return working;
}

/** How many frames a decoder keeps back until it is fed more. */
export async function countKeptBack(clip: Clip, config: VideoDecoderConfig): Promise<number> {
  let given = 0;
  const decoder = open(config, (frame) => {
    given++;
    frame.close();
  });
  const units = unitsOf(clip).slice(0, 8);
  for (const unit of units) decoder.decode(chunkOf(unit));
  for (let before = -1; given > before && given < units.length; ) {
    before = given;
    await new Promise((resolve) => setTimeout(resolve, UNIT_MS));
  }
  close(decoder);
  return units.length - given;
}

/** Pixels a second, decoded and made ready to draw, on at most so many decoders at once. */
export async function measurePixelRate(
  clip: Clip,
  config: VideoDecoderConfig,
  most: number,
): Promise<number> {
  const chunks = unitsOf(clip).map((unit) => chunkOf(unit));
  let pixels = 0;
  const output = (frame: VideoFrame) => {
    pixels += frame.displayWidth * frame.displayHeight;
    // The player copies the planes of a frame that is in main memory.
    const copied = frame.format === "I420" && frame.copyTo(new ArrayBuffer(frame.allocationSize()));
    void Promise.allSettled([copied]).then(() => frame.close());
  };
  const startMs = performance.now();
  const run = async () => {
    const decoder = open(config, output);
    do for (const chunk of chunks) decoder.decode(chunk);
    while ((await flushed(decoder)) && performance.now() - startMs < RATE.spanMs);
    close(decoder);
  };
  await Promise.all(Array.from({ length: Math.min(most, RATE.decoders) }, run));
  return (pixels * 1000) / (performance.now() - startMs);
}
