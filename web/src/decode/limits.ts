/**
 * Learns what this device can decode: how many decoders it has, and how much they keep up with.
 *
 * A limit falls at once and is raised again after a wait, which grows each time that raising it
 * has failed. WebRTC's overuse detector backs off in the same way.
 */

import type { Limits } from "../media";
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
  /** For how long the view was softer than what had arrived, because chains were still being decoded. */
  readonly softMs: number;
}

/** What a slow device gives up, step by step: the higher levels, and then the tiles least in view. */
const STEPS = [
  ...[0, 2, 1].map((levels) => ({ levels, decoders: MAX_DECODERS })),
  ...[7, 5, 3, 1].map((decoders) => ({ levels: 1, decoders })),
];

/** How much the device is fast enough for. */
export interface SpeedLimit {
  /** Its place in {@link STEPS}. */
  readonly step: number;
  /** The load, smoothed, since the step last changed. */
  readonly load: number;
  /** For how long the load has been below {@link UNDERUSE}. A slow turn makes it negative. */
  readonly underusedMs: number;
  /** How long underuse must last before the limit is raised. */
  readonly waitMs: number;
  /** How long ago the limit was raised, unless it has been cut since. */
  readonly raisedMs: number | undefined;
}

/** Above this load the limit is cut. */
const OVERUSE = 0.8;
/** Below this load it may be raised. */
const UNDERUSE = 0.4;
/**
 * A device may keep up with the top level at rest, and yet be slow to enter it after a turn. It gives
 * that level up when one sample is soft for longer than `cut`, and tries it again once none is for longer
 * than `rise`. The lower levels are worth more than a quick turn, and are cut only by the load.
 */
const SOFT_MS = { cut: 200, rise: 50 };
/**
 * The time constant of the smoothing, and the most that one sample counts for. The first picture,
 * or one turn, overloads any device for a moment.
 */
const SMOOTHING = { spanMs: 1200, mostLoad: 1.2 };
/**
 * The wait before a first rise, the least after one has failed, and the longest. A rise that lasts
 * the longest has succeeded.
 */
const SPEED_WAIT_MS = { first: 1000, failed: 10_000, longest: 60_000 };

export const NO_SPEED_LIMIT: SpeedLimit = {
  step: 0,
  load: 0,
  underusedMs: 0,
  waitMs: SPEED_WAIT_MS.first,
  raisedMs: undefined,
};

/** The limit after one more sample. */
export function afterLoad(limit: SpeedLimit, sample: LoadSample): SpeedLimit {
  const [{ spanMs }, { step }] = [sample, limit];
  const { first, failed, longest } = SPEED_WAIT_MS;
  const weight = 1 - Math.exp(-spanMs / SMOOTHING.spanMs);
  const load = limit.load + (Math.min(sample.load, SMOOTHING.mostLoad) - limit.load) * weight;
  const isSlowToTurn = step <= 1 && sample.softMs > (step === 0 ? SOFT_MS.cut : SOFT_MS.rise);
  const isUnderused = Math.max(load, sample.load) < UNDERUSE;
  const restedMs = isUnderused ? limit.underusedMs + spanMs : Math.min(limit.underusedMs, 0);
  // A short rest says nothing of the next turn.
  const underusedMs = isSlowToTurn ? -failed : restedMs;
  const raisedMs = limit.raisedMs === undefined ? undefined : limit.raisedMs + spanMs;
  const waitMs = raisedMs !== undefined && raisedMs > longest ? first : limit.waitMs;
  if (load > OVERUSE || (isSlowToTurn && step === 0)) {
    return {
      ...NO_SPEED_LIMIT,
      step: Math.min(step + 1, STEPS.length - 1),
      underusedMs: step === 0 ? underusedMs : 0,
      waitMs: raisedMs === undefined ? waitMs : clamp(waitMs * BACKOFF, failed, longest),
    };
  }
  if (underusedMs >= waitMs && step > 0)
    return { ...NO_SPEED_LIMIT, step: step - 1, waitMs, raisedMs: 0 };
  return { step, load, underusedMs, waitMs, raisedMs };
}

/** What has been learned of this device. It outlasts takes. */
export interface Device {
  decoders: DecoderLimit;
  speed: SpeedLimit;
  /** Present once it has failed on a camera's own stream: when it may try again, and after what wait. */
  original?: { readonly retryAtMs: number; readonly waitMs: number };
}

/** What a relay is told of it. */
export function limitsOf({ decoders, speed }: Device): Pick<Limits, "levels" | "decoders"> {
  const step = STEPS[speed.step];
  return { levels: step?.levels ?? 0, decoders: Math.min(decoders.most, step?.decoders ?? 1) };
}
