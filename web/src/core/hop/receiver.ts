/** The receiving end: notes when each packet arrives, for the relay to learn from. */

import { type Micros, ms } from "../unit";
import { type Arrivals, MAX_PACKETS } from "../wire/report";

/** What IP, UDP and QUIC add to each datagram. Links count it, so rates here do too. */
export const PACKET_OVERHEAD_BYTES = 58;
/** Each packet is described this many times, so that losing feedback seldom costs a resend. */
const REPEATS = 3;
/** The received rate is a mean over about this long: a relay that takes over starts at it. */
const RATE_MEMORY = ms(70);
/** A longer gap between packets is silence, which says nothing about the link. */
const MAX_GAP = ms(30);

/** Receives media on one connection. */
export class Receiver {
  private first = 0;
  private readonly times: (Micros | null)[] = [];
  /** Where each of the last few runs of arrivals ended, oldest first. */
  private readonly told: number[] = Array(REPEATS).fill(0);
  private lastArrival: Micros = 0;
  private recentBytes = 0;

  /** The bits a second at which media last flowed, which the link can at least carry. */
  get rate(): number {
    return Math.trunc((Math.trunc(this.recentBytes) * 8e6) / RATE_MEMORY);
  }

  /** The bits a second at which media is flowing now, silence counted. */
  flow(now: Micros): number {
    return this.rate * Math.exp((this.lastArrival - now) / RATE_MEMORY);
  }

  /** Notes the arrival of a packet of so many bytes. */
  onMedia(now: Micros, number: number, bytes: number): void {
    this.measure(now, bytes + PACKET_OVERHEAD_BYTES);
    this.forgetBefore(number + 1 - MAX_PACKETS);
    if (number < this.first) return;
    while (this.end() <= number) this.times.push(null);
    this.times[number - this.first] ??= now;
  }

  /** How many packets the relay has not been told of. */
  untold(): number {
    return this.end() - (this.told.at(-1) ?? 0);
  }

  /** The recent arrivals, to be sent now. */
  arrivals(now: Micros): Arrivals {
    // The newest packet is never forgotten: it tells the relay how far the viewer has got.
    this.forgetBefore(Math.min(this.told.shift() ?? 0, this.end() - 1));
    this.told.push(this.end());
    return { sent: now, first: this.first, times: [...this.times] };
  }

  private end(): number {
    return this.first + this.times.length;
  }

  private forgetBefore(number: number): void {
    if (number <= this.first) return;
    this.times.splice(0, number - this.first);
    this.first = number;
  }

  private measure(now: Micros, bytes: number): void {
    const gap = Math.min(now - this.lastArrival, MAX_GAP);
    this.recentBytes = this.recentBytes * (1 - gap / RATE_MEMORY) + bytes;
    this.lastArrival = now;
  }
}
