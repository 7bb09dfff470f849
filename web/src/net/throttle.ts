/** A slower link, played in the browser, whose own tools cannot slow WebTransport. */

import type { Micros } from "./client";

/** The IP, UDP and QUIC headers around a datagram. */
const PACKET_OVERHEAD_BYTES = 58;
/** A packet that finds this much queue ahead of it is dropped, as by a router. */
const BUFFER: Micros = 200_000;

/** Holds packets back so that they arrive as over a link of a given rate. */
export class Throttle<Packet> {
  /** In bits a second. */
  rate = Number.POSITIVE_INFINITY;
  /** Added to each packet's journey. */
  delay: Micros = 0;
  private readonly queue: { readonly at: Micros; readonly packet: Packet }[] = [];

  /** Whether it would hold nothing back. */
  isIdle(): boolean {
    return !Number.isFinite(this.rate) && this.delay === 0 && this.queue.length === 0;
  }

  offer(now: Micros, bytes: number, packet: Packet): void {
    const soonest = now + this.delay;
    const free = Math.max(soonest, this.queue.at(-1)?.at ?? soonest);
    const span = Math.round(((bytes + PACKET_OVERHEAD_BYTES) * 8e6) / this.rate);
    if (free - soonest <= BUFFER) this.queue.push({ at: free + span, packet });
  }

  /** Takes out the packets that have crossed the link by `now`, each with when it did. */
  crossed(now: Micros): { readonly at: Micros; readonly packet: Packet }[] {
    const waiting = this.queue.findIndex(({ at }) => at > now);
    return this.queue.splice(0, waiting < 0 ? this.queue.length : waiting);
  }

  /** When the next packet will have crossed. */
  deadline(): Micros {
    return this.queue[0]?.at ?? Number.POSITIVE_INFINITY;
  }
}
