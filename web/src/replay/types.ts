/** What the page and the Rust viewer tell each other of a replay. `crates/client/src/viewer/replay` is the other side. */

/** Which recording: the one with this id, or the one that is being made of a live call. */
export type Subject = { readonly recording: number } | "live";

/** A recording's takes, in order. */
export interface Outline {
  readonly takes: readonly {
    readonly take: { readonly id: number; readonly fps: number };
    /** Each run of saved frames, as its first and one past its last. */
    readonly saved: readonly (readonly [number, number])[];
    readonly began_ms: number;
    /** The first frame after each absence of the camera, and how late the frames from there on were filmed. */
    readonly stalls_ms?: readonly (readonly [number, number])[];
  }[];
  readonly ended: boolean;
}

/** One frame of one take. */
export interface Place {
  readonly take: number;
  readonly frame: number;
}

export interface Position extends Place {
  readonly isLoading: boolean;
  readonly isAtEnd: boolean;
  readonly missing: {
    readonly frames: { readonly start: number; readonly end: number };
    readonly is_lost: boolean;
  } | null;
}

export type ReplayCommand =
  | { seek: [take: number, frame: number] }
  | { paused: boolean }
  | { speed: number }
  | { sound: [frame: number, { holdMs: number; lastsMs: number }] };

export type ReplayEvent = { outline: Outline } | { position: Position } | { served: boolean };
