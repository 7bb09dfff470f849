/** The unit: one immutable frame of one track, which names the frame it is predicted from. */

import type { Layout } from "./sphere";

/** A moment on one party's own monotonic clock, or a span of time, in microseconds. */
export type Micros = number;

/** So many milliseconds. */
export const ms = (count: number): Micros => count * 1000;

/** A deadline that never comes. */
export const NEVER: Micros = Number.POSITIVE_INFINITY;

/** The largest unit that any party accepts. */
export const MAX_UNIT_BYTES = 4 << 20;

/** The farthest that a unit may lie from its keyframe. */
export const MAX_CHAIN_FRAMES = 128;

/** The quality of a tile: low, middle or top. Every level is sharper than the base. */
export type Level = 0 | 1 | 2;

/** The track of the whole sphere, soft. */
export const BASE = 0;

/** The track of the sound that goes with each frame. */
export const SOUND = 1;

/** The track of one tile at one level. */
export const trackOf = (tile: number, level: Level) => 2 + tile * 3 + level;

/** Names a unit within its take. */
export interface UnitId {
  readonly track: number;
  readonly frame: number;
}

/** All of a unit but its bytes. */
export interface Header extends UnitId {
  readonly take: number;
  /** The earlier frame of the same track that it is predicted from; null for a keyframe. */
  readonly parent: number | null;
  /** When the frame was captured, on the camera's clock. */
  readonly captured: Micros;
  readonly size: number;
  /** The CRC-32C of its bytes. */
  readonly checksum: number;
}

/** One frame of one track. Any copy is as good as any other. */
export interface Unit {
  readonly header: Header;
  readonly bytes: Uint8Array<ArrayBuffer>;
}

/** What a decoder needs to know, as the camera declared it. */
export interface Pictures {
  readonly codec: string;
  /** Pixels around the horizon at the source. Each keyframe states its own size. */
  readonly width: number;
}

/** The facts that stay fixed for one unbroken run of a camera. Rates are in bits a second. */
export interface Take {
  readonly id: number;
  readonly layout: Layout;
  readonly fps: number;
  readonly base_rate: number;
  readonly level_rates: readonly [number, number, number];
  /** The synthetic source has none. */
  readonly pictures: Pictures | null;
  readonly sound: boolean;
}

/** The time from one frame to the next. */
export const frameSpan = (take: Take): Micros => Math.trunc((1 / take.fps) * 1e6);

const CRC_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  return crc;
});

/** The CRC-32C of a unit's bytes. */
export function checksum(bytes: Uint8Array): number {
  let crc = -1;
  for (let i = 0; i < bytes.length; i++) {
    crc = (crc >>> 8) ^ (CRC_TABLE[(crc ^ (bytes[i] as number)) & 0xff] as number);
  }
  return ~crc >>> 0;
}
