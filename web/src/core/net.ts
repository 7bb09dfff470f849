/** What joins a viewer to the world, be it WebTransport, a WebSocket or a test. */

import type { Micros } from "./unit";
import type { Answer, Place, Request } from "./wire/message";

/** Something that happened on a connection. */
export type NetEvent =
  | { readonly type: "opened" }
  /** The relay closed it, it timed out, it never opened, or the relay sent something malformed. */
  | { readonly type: "closed" }
  | { readonly type: "message"; readonly message: Answer }
  | { readonly type: "datagram"; readonly bytes: Uint8Array };

/** Takes in a connection's events. If it throws, the connection is closed. */
export type Handler = (now: Micros, event: NetEvent) => void;

/** One connection to one shard. */
export interface Connection {
  /** Sends reliably and in order. Before the connection opens, it waits. */
  send(request: Request): void;
  sendDatagram(bytes: Uint8Array): void;
  /** Ends it. No event follows. */
  close(): void;
}

/** Starts a connection. An event `opened` or `closed` follows. */
export type Dial = (place: Place, handler: Handler) => Connection;
