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

/** The ways to a cluster. */
export interface Net {
  /** Starts a connection. An event `opened` or `closed` follows. */
  dial(place: Place, handler: Handler): Connection;
  /**
   * Asks a relay, or else the host that the page named, where to enter. `hear` is called once,
   * later: with places, of which the first is on the relay that answered, or with none.
   */
  ask(place: Place | undefined, hear: (now: Micros, places: readonly Place[]) => void): void;
  /** Whether the browser would let a relay's answer through. */
  canAsk(place: Place): boolean;
}
