/** Reports: the only datagrams that a viewer writes. */

import type { Fov, Gaze } from "../sphere";
import type { Micros, UnitId } from "../unit";
import { put, zigzag } from "./bytes";

const REPORT = 2;

/** The most packets in one run of arrivals. */
export const MAX_PACKETS = 320;

/** The most units that a start may name. */
export const MAX_HOLDS = 64;

/** The most gaps in a keyframe that it may name. */
export const MAX_GAPS = 8;

/** Arrival times are rounded down to this. */
const TICK: Micros = 32;

/** When each of a run of media packets arrived. Runs overlap, so that one may be lost. */
export interface Arrivals {
  readonly sent: Micros;
  /** The number of the first packet described. */
  readonly first: number;
  /** For each packet from there, when it arrived, if it has. */
  readonly times: readonly (Micros | null)[];
}

/** A head and a screen. */
export interface View {
  /** When the gaze was sampled. */
  readonly at: Micros;
  readonly gaze: Gaze;
  readonly velocityDegS: readonly [yaw: number, pitch: number];
  /** In whole degrees. */
  readonly fovDeg: Fov;
  /** The most tiles that it can decode at once; 0 for no limit. */
  readonly decoders: number;
}

/** The first frame that the viewer may still show, and when its units must have arrived. */
export interface Due {
  /** Whether the frame before has been shown. */
  readonly hasShown: boolean;
  readonly take: number;
  readonly frame: number;
  readonly at: Micros;
}

/** What lets a relay carry on where another stopped. */
export interface Start {
  /** Counts the times that the viewer has turned to a relay. */
  readonly count: number;
  /** The link's rate as last seen, in bits a second; 0 if unknown. */
  readonly rate: number;
  /** The least recent round trip to this relay; 0 if unknown. */
  readonly roundTrip: Micros;
  /** Units that the viewer holds, each with its whole chain. */
  readonly holds: readonly UnitId[];
  /** A keyframe of the base that has partly come. On a thin link there is no time to repeat it. */
  readonly partial: Remainder | null;
}

/** Some bytes of a unit. */
export type Run = readonly [start: number, end: number];

/** A unit of the base, and the runs of its bytes that the viewer lacks. */
export interface Remainder {
  readonly frame: number;
  readonly gaps: readonly Run[];
}

/** A viewer's whole state. Each report replaces the last. */
export interface Report {
  readonly arrivals: Arrivals;
  /** Whether the viewer wants media here. If not, this relay is its standby. */
  readonly active: boolean;
  readonly view: View;
  readonly due: Due | null;
  readonly start: Start | null;
}

/** A report's datagram. */
export function encodeReport({ arrivals, active, view, due, start }: Report): Uint8Array {
  const partial = start?.partial;
  const flags = [active, due, start, partial, due?.hasShown];
  const out = [REPORT, flags.reduce((bits: number, flag, bit) => bits | (flag ? 1 << bit : 0), 0)];
  encodeArrivals(out, arrivals);
  put(out, zigzag(view.at - arrivals.sent));
  for (const angleDeg of [view.gaze.yawDeg, view.gaze.pitchDeg, ...view.velocityDegS]) {
    put(out, zigzag(Math.sign(angleDeg) * Math.round(Math.abs(angleDeg) * 100)));
  }
  out.push(...view.fovDeg, view.decoders);
  const integers = [
    ...(due ? [due.take, due.frame, zigzag(due.at - arrivals.sent)] : []),
    ...(start ? [start.count, start.rate, start.roundTrip, start.holds.length] : []),
    ...(start?.holds.flatMap((id) => [id.track, id.frame]) ?? []),
    ...(partial ? [partial.frame, partial.gaps.length, ...partial.gaps.flat()] : []),
  ];
  for (const integer of integers) put(out, integer);
  return Uint8Array.from(out);
}

function encodeArrivals(out: number[], { sent, first, times }: Arrivals): void {
  put(out, zigzag(sent));
  put(out, first);
  put(out, times.length);
  let before = Math.floor(sent / TICK);
  for (const time of times) {
    const tick = time === null ? before : Math.floor(time / TICK);
    put(out, time === null ? 0 : 1 + zigzag(tick - before));
    before = tick;
  }
}
