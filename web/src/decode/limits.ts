/**
 * Learns what this device can decode: how many decoders it has, and how many pixels a second.
 *
 * A limit falls at once and is raised again after a wait, which grows each time that raising it
 * has failed. WebRTC's overuse detector backs off in the same way.
 */

import { clamp } from "../sphere";

/** How many video decoders may be open at once, the base's included. */
export interface DecoderLimit {
  readonly most: number;
  /** When one more may be tried. */
  readonly retryAtMs: number;
  /** How long that was after the last refusal. */
  readonly waitMs: number;
}

/** Enough for a wide view of a fine grid, or of a pole. */
const MAX_DECODERS = 33;
/** The wait after a first refusal, and the longest. A failed try hides one tile for a second. */
const DECODER_WAIT_MS = { first: 10_000, longest: 300_000 };
/** A wait grows by this factor when what followed it has failed. */
const BACKOFF = 3;

export const NO_DECODER_LIMIT: DecoderLimit = { most: MAX_DECODERS, retryAtMs: 0, waitMs: 0 };

/** The limit after the platform has refused a decoder, with `open` others still open. */
export function afterRefusal(limit: DecoderLimit, open: number, nowMs: number): DecoderLimit {
  const { first, longest } = DECODER_WAIT_MS;
  // Decoders that were opened together are refused together, and count as one failure.
  const grown = nowMs < limit.retryAtMs ? limit.waitMs : limit.waitMs * BACKOFF;
  const waitMs = clamp(grown, first, longest);
  return { most: Math.max(1, Math.min(limit.most, open)), retryAtMs: nowMs + waitMs, waitMs };
}

/** The limit when `working` decoders have given frames: one more, if all do and it is time to try. */
export function withWorking(limit: DecoderLimit, working: number, nowMs: number): DecoderLimit {
  if (working < limit.most || nowMs < limit.retryAtMs) return limit;
  return { ...limit, most: Math.min(limit.most + 1, MAX_DECODERS) };
}

/** What decoding cost during a fraction of a second. */
export interface LoadSample {
  readonly spanMs: number;
  /** The time to decode a picture, over the time between two frames. Above 1, frames are skipped. */
  readonly load: number;
  /** Pixels decoded for each second that was spent decoding. */
  readonly throughput: number;
}

/** How many pixels may be decoded in a second. */
export interface PixelLimit {
  /** 0 for no limit. */
  readonly rate: number;
  /** The load and the throughput, smoothed, since the rate last changed. */
  readonly load: number;
  readonly throughput: number;
  /** For how long the load has been below {@link UNDERUSE}. */
  readonly underusedMs: number;
  /** How long underuse must last before the rate is raised. */
  readonly waitMs: number;
  /** How long ago the rate was raised, unless it has been cut since. */
  readonly raisedMs: number | undefined;
}

/** The load that the rate is raised for. A turn about doubles it for half a second. */
const TARGET_LOAD = 0.5;
/** Above this load the rate is cut to what would make it. */
const OVERUSE = 0.8;
/** Below this load the rate may be raised. */
const UNDERUSE = 0.4;
/**
 * The time constant of the smoothing, and the most that one sample counts for. The first picture,
 * or one turn, overloads any device for a moment.
 */
const SMOOTHING = { spanMs: 1200, mostLoad: 1.2 };
/** A cut leaves at most this share of the rate, so that overuse that goes on is cut further. */
const CUT = 0.8;
/** A rise smaller than this factor is not worth the risk of a change of level. */
const LEAST_RISE = 1.15;
/**
 * The wait before a first rise, the least after one has failed, and the longest. A rise that lasts
 * the longest has succeeded.
 */
const PIXEL_WAIT_MS = { first: 1000, failed: 10_000, longest: 60_000 };

export const NO_PIXEL_LIMIT: PixelLimit = {
  rate: 0,
  load: 0,
  throughput: 0,
  underusedMs: 0,
  waitMs: PIXEL_WAIT_MS.first,
  raisedMs: undefined,
};

/** The limit after one more sample. */
export function afterLoad(limit: PixelLimit, sample: LoadSample): PixelLimit {
  const { spanMs } = sample;
  const { first, failed, longest } = PIXEL_WAIT_MS;
  const weight = 1 - Math.exp(-spanMs / SMOOTHING.spanMs);
  const smooth = (before: number, now: number) => before + (now - before) * weight;
  const load = smooth(limit.load, Math.min(sample.load, SMOOTHING.mostLoad));
  const throughput = smooth(limit.throughput || sample.throughput, sample.throughput);
  const underusedMs = Math.max(load, sample.load) < UNDERUSE ? limit.underusedMs + spanMs : 0;
  const raisedMs = limit.raisedMs === undefined ? undefined : limit.raisedMs + spanMs;
  const waitMs = raisedMs !== undefined && raisedMs > longest ? first : limit.waitMs;
  if (load > OVERUSE) {
    const rate = Math.min(throughput * OVERUSE, (limit.rate || Number.POSITIVE_INFINITY) * CUT);
    return {
      ...NO_PIXEL_LIMIT,
      rate: Math.ceil(rate),
      waitMs: raisedMs === undefined ? waitMs : clamp(waitMs * BACKOFF, failed, longest),
    };
  }
  const fitting = Math.ceil(throughput * TARGET_LOAD);
  if (underusedMs >= waitMs && limit.rate > 0 && fitting > limit.rate * LEAST_RISE) {
    return { ...NO_PIXEL_LIMIT, rate: fitting, waitMs, raisedMs: 0 };
  }
  return { rate: limit.rate, load, throughput, underusedMs, waitMs, raisedMs };
}

/**
 * How many of these images, each of so many pixels, can be decoded for every frame at the very most.
 * A relay lowers levels to keep to the limit, and only below the lowest is anything left out.
 */
export function imagesThatFit(
  { rate }: PixelLimit,
  fps: number,
  pixels: readonly number[],
): number {
  let spare = rate > 0 ? rate / TARGET_LOAD / fps : Number.POSITIVE_INFINITY;
  return pixels.filter((it) => {
    spare -= it;
    return spare >= 0;
  }).length;
}

/** What has been learned of this device. It outlasts takes. */
export interface Device {
  decoders: DecoderLimit;
  pixels: PixelLimit;
}
