/** Takes, units and pictures, as `crates/wasm` hands them to the browser. */

import type { Layout } from "./sphere";

/** The quality of a tile: low, middle or top. Every level is sharper than the base. */
export type Level = 0 | 1 | 2;

/** Every level, the lowest first. */
export const LEVELS: readonly Level[] = [0, 1, 2];

/** The track of the whole sphere, soft. */
export const BASE = 0;

/** The track of the sound that goes with each frame. */
export const SOUND = 1;

/** The track of the camera's own stream, which a relay may send in place of tiles. */
export const ORIGINAL = 770;

/** The track of one tile at one level. */
export const trackOf = (tile: number, level: Level) => 2 + tile * 3 + level;

/** One frame of one track, whole and with a good checksum. */
export interface Unit {
  readonly track: number;
  readonly frame: number;
  /** The earlier frame of the same track that it is predicted from; null for a keyframe. */
  readonly parent: number | null;
  readonly bytes: Uint8Array<ArrayBuffer>;
}

/** The facts that stay fixed for one unbroken run of a camera. */
export interface Take {
  readonly id: number;
  readonly layout: Layout;
  readonly fps: number;
  /** The base's nominal bitrate, in bits a second. */
  readonly baseRate: number;
  /** The whole sphere's nominal bitrate at each level, lowest first. */
  readonly levelRates: readonly [number, number, number];
  /** A WebCodecs codec string. The synthetic source has none. */
  readonly codec: string | null;
  /** Pixels around the horizon, which no track exceeds. */
  readonly width: number;
  readonly sound: boolean;
  /** The farthest that a unit may lie from its keyframe. */
  readonly maxChainFrames: number;
}

/** One frame that is due. Its base, and each tile named, have arrived with their whole chains. */
export interface Picture {
  readonly frame: number;
  /** When it was due, by `sharedNowMs`. */
  readonly dueMs: number;
  /** For each tile, the level to draw over the base, if any. */
  readonly levels: readonly (Level | null)[];
}

/** What this device can use. The relay sends no more. In each but the last, 0 means no limit. */
export interface Limits {
  /** Video decoders, the base's included. */
  readonly decoders: number;
  /** Levels, from the lowest up: with 2 it gets no tile at the top level. */
  readonly levels: number;
  /** The most detail that the canvas can show. */
  readonly pixelsPerDeg: number;
  /** 1 if it may be sent the camera's own stream in place of tiles, and 0 if not. */
  readonly original: number;
}
