/** The Rust viewer, as WebAssembly. `crates/wasm/src/boundary.rs` is the other side of this file. */

import type { Limits, Picture, Take, Unit } from "../media";
import type { Delay, Endpoint, Link, SnapshotOutput, SnapshotRequest, Stop } from "../messages";
import type { ReplayCommand, ReplayEvent, Subject } from "../replay/types";
import type { RoomInput, RoomOutput } from "../room/types";
import type { Fov, Gaze } from "../sphere";
import type { NetStatus, Reason } from "../status";
import type { Traits } from "./transport";

/** A moment on this thread's monotonic clock, or a span of time, in microseconds. */
export type Micros = number;

/** What a viewer has learned, from which the page's next one starts. */
export interface Memory {
  /** It is good only with the token that got it. */
  readonly ticket: string | null;
  readonly endpoints: readonly Endpoint[];
}

/** What the browser tells the viewer, besides the bytes that arrive. */
export type Input =
  | {
      join: {
        call: string;
        token: string;
        secure: boolean;
        delay: Delay;
        max_kbps: number | undefined;
        video: boolean;
        replay: Subject | undefined;
        seed: number;
        memory: Memory;
      };
    }
  | { opened: [conn: number, Traits] }
  | { closed: number }
  /** What `/entry` answered: nothing, if the request failed. */
  | { probed: { probe: number; body: string } }
  | { look: { at: Micros; gaze: Gaze; fov: Fov; limits: Limits; stop: Stop | undefined } }
  | { turned: number }
  | { room: RoomInput }
  | { snapshot: SnapshotRequest }
  | { replay: ReplayCommand }
  | "leave"
  | "stepOut"
  | "wake";

/** What the viewer has the browser do, or tells it. */
export type Output = { readonly bytes: Uint8Array<ArrayBuffer> } & (
  | { type: "dial"; conn: number; endpoint: Endpoint }
  | { type: "close" | "send" | "datagram"; conn: number }
  /** Get `/entry` from a relay, or else from the host that the page named. */
  | { type: "probe"; probe: number; endpoint: Endpoint | null; withCredentials: boolean }
  | { type: "status"; status: NetStatus | "closed"; cause: Reason | null }
  | { type: "missed" }
  | { type: "memory"; memory: Memory }
  /** The last input could not be read, and has had no effect. */
  | { type: "badInput" }
  | ({ type: "link" } & Omit<Link, "transport">)
  | ({ type: "take" } & Take)
  | { type: "replay"; event: ReplayEvent }
  | RoomOutput
  | SnapshotOutput
  | ({ type: "unit" } & Unit)
  | ({ type: "picture" } & Omit<Picture, "dueMs">)
);

interface Exports {
  readonly memory: WebAssembly.Memory;
  reserve(length: number): number;
  on_input(now: Micros): number;
  on_stream(now: Micros, conn: number): number;
  on_datagram(now: Micros, conn: number): number;
  output(): number;
  deadline(): Micros;
}

const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];

/** One instance of the module. Each call returns what it caused, and throws if Rust panics. */
export class Client {
  private readonly wasm: Exports;

  constructor(module: WebAssembly.Module) {
    this.wasm = new WebAssembly.Instance(module).exports as unknown as Exports;
  }

  /** When it next needs the input `wake`. */
  get deadline(): Micros {
    return this.wasm.deadline();
  }

  input(now: Micros, input: Input): Output[] {
    this.write(encoder.encode(JSON.stringify(input)));
    return this.read(this.wasm.on_input(now));
  }

  /** The next bytes of a connection's reliable stream. */
  stream(now: Micros, conn: number, bytes: Uint8Array): Output[] {
    this.write(bytes);
    return this.read(this.wasm.on_stream(now, conn));
  }

  datagram(now: Micros, conn: number, bytes: Uint8Array): Output[] {
    this.write(bytes);
    return this.read(this.wasm.on_datagram(now, conn));
  }

  private write(bytes: Uint8Array): void {
    // Reserving may grow the memory, which replaces its buffer.
    const at = this.wasm.reserve(bytes.length);
    new Uint8Array(this.wasm.memory.buffer).set(bytes, at);
  }

  /** Each output is its JSON and then its bytes, each after its length. */
  private read(length: number): Output[] {
    const outputs: Output[] = [];
    const { buffer } = this.wasm.memory;
    let at = this.wasm.output();
    const next = () => {
      const size = new DataView(buffer).getUint32(at, true);
      at += 4 + size;
      return new Uint8Array(buffer, at - size, size);
    };
    for (const end = at + length; at < end; ) {
      outputs.push({ ...JSON.parse(decoder.decode(next())), bytes: next().slice() });
    }
    return outputs;
  }
}
