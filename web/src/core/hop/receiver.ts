/** The receiving end: notes when each packet arrives, for the relay to learn from. */

import { type Micros, ms } from "../unit";
import { type Arrivals, MAX_PACKETS } from "../wire/report";

/** What IP, UDP and QUIC add to each datagram. Links count it, so rates here do too. */
export const PACKET_OVERHEAD_BYTES = 58;
/** Each packet is described this many times, so that losing feedback seldom costs a resend. */
const REPEATS = 3;
/** The received rate is measured over this long. */
const RATE_WINDOW = ms(400);

/** Receives media on one connection. */
export class Receiver {
  /** The bits a second at which media last flowed, which the link can at least carry. */
  rate = 0;
  private first = 0;
  private readonly times: (Micros | null)[] = [];
  /** Where each of the last few runs of arrivals ended, oldest first. */
  private readonly told: number[] = Array(REPEATS).fill(0);
  private windowStart = 0;
  private windowBytes = 0;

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
    const elapsed = now - this.windowStart;
    if (elapsed >= RATE_WINDOW) {
      // A window that ended in silence says nothing about the link.
      if (elapsed < RATE_WINDOW * 1.25) this.rate = Math.trunc((this.windowBytes * 8e6) / elapsed);
      this.windowStart = now;
      this.windowBytes = 0;
    }
    this.windowBytes += bytes;
  }
}
