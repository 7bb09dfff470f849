/** The receiving end: notes when each packet arrives, for the relay to learn from. */

import type { Micros } from "../unit";
import { type Arrivals, MAX_PACKETS } from "../wire/report";

/** Each packet is described this many times, so that losing feedback seldom costs a resend. */
const REPEATS = 3;

/** Receives media on one connection. */
export class Receiver {
  private first = 0;
  private readonly times: (Micros | null)[] = [];
  /** Where each of the last few runs of arrivals ended, oldest first. */
  private readonly told: number[] = Array(REPEATS).fill(0);

  /** Notes a packet's arrival. */
  onMedia(now: Micros, number: number): void {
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
}
