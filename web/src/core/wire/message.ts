/** The messages of a connection's one reliable stream, as far as they concern a viewer. */

import type { Take } from "../unit";
import { Malformed } from "./bytes";

/** The protocol's version. */
export const VERSION = 1;

const MAX_MESSAGE_BYTES = 1 << 20;
const LENGTH_BYTES = 4;

/** One shard of one relay: somewhere to connect. */
export interface Place {
  readonly relay: number;
  /** Its UDP address, as `host:port`. */
  readonly address: string;
  readonly web?: {
    /** The name on its certificate, to dial in place of its address. */
    readonly name?: string;
    /** Its certificate's key in hexadecimal, if no authority has signed that. */
    readonly public_key?: string;
    readonly http_port: number;
  };
}

/** Why a relay says no. */
export interface Refusal {
  readonly reason: "version" | "bad_call" | "denied" | "full" | "misbehaved";
  readonly detail: string;
  /** When to try again; null if that would not help. */
  readonly retry_ms: number | null;
}

/** From a viewer to a relay. */
export type Request =
  | { type: "join"; version: number; call: string; token: string; ticket: string | undefined }
  | { type: "move"; edge: number | null; avoid: number[] }
  | { type: "standby"; beside: number }
  | { type: "gauge" }
  | { type: "turns"; sharp_ms: number[] };

/** From a relay to a viewer. */
export type Answer =
  | { type: "seats"; places: Place[]; ticket: string; take: Take | null }
  | { type: "welcome"; relay: number }
  | { type: "estimate"; rate: number }
  | { type: "shift"; place: Place; beside?: number }
  | { type: "detour"; ms: number }
  | { type: "ticket"; ticket: string }
  | ({ type: "take" } & Take)
  | ({ type: "refused" } & Refusal)
  | { type: "waiting" | "ended" | "leave" };

/** A message's JSON. */
export const encodeMessage = (request: Request) =>
  new TextEncoder().encode(JSON.stringify(request));

/** Reads a message's JSON. Throws {@link Malformed}. */
export function decodeMessage(json: Uint8Array): Answer {
  try {
    const answer = JSON.parse(new TextDecoder().decode(json));
    if (typeof answer.type === "string") return answer;
  } catch {}
  throw new Malformed("message");
}

/** A message's JSON after its length, as it goes on a stream. */
export function withLength(json: Uint8Array): Uint8Array {
  const bytes = concat(new Uint8Array(LENGTH_BYTES), json);
  new DataView(bytes.buffer).setUint32(0, json.length);
  return bytes;
}

/** Cuts a stream into the JSON of its messages. */
export class Splitter {
  private rest: Uint8Array = new Uint8Array();

  /** The messages that a chunk completes. Throws {@link Malformed}. */
  *push(chunk: Uint8Array): Generator<Uint8Array> {
    this.rest = concat(this.rest, chunk);
    while (this.rest.length >= LENGTH_BYTES) {
      const length = new DataView(this.rest.buffer, this.rest.byteOffset).getUint32(0);
      if (length > MAX_MESSAGE_BYTES) throw new Malformed("length of message");
      if (this.rest.length < LENGTH_BYTES + length) return;
      const json = this.rest.subarray(LENGTH_BYTES, LENGTH_BYTES + length);
      this.rest = this.rest.subarray(LENGTH_BYTES + length);
      yield json;
    }
  }
}

/** Two runs of bytes as one. */
export function concat(first: ArrayLike<number>, second: Uint8Array): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(first.length + second.length);
  bytes.set(first);
  bytes.set(second, first.length);
  return bytes;
}
