/** What a viewer sees of its own link, whichever relays are sending on it. */

import { type Micros, ms } from "../unit";
import { Estimate } from "./estimate";

/** What IP, UDP and QUIC add to each datagram. Links count it, so rates here do too. */
export const PACKET_OVERHEAD_BYTES = 58;
/** The flow is a mean over about this long. */
const FLOW_MEMORY = ms(70);
/** No path's full packets are smaller. */
const LEAST_FULL_BYTES = 1000;
/** A longer gap is an outage rather than a rate. */
const LONGEST_GAP = ms(150);

/** Measures the media that comes on all of a viewer's connections. */
export class Meter {
  private readonly estimate = new Estimate();
  private lastArrival: Micros = 0;
  /** The bytes that have come lately, fading with time. */
  private recentBytes = 0;
  /** The largest packet lately, as paths differ, and whether the last was as large. */
  private fullBytes = 0;
  private wasFull = false;

  /** The bits a second that the link can carry; 0 if unknown. */
  get rate(): number {
    return this.estimate.measured ? this.estimate.rate : 0;
  }

  /** The bits a second at which media is flowing now, silence counted. */
  flow(now: Micros): number {
    return (this.recentBytes * this.fading(now) * 8e6) / FLOW_MEMORY;
  }

  /** Notes the arrival of a datagram of so many bytes. */
  onPacket(now: Micros, datagramBytes: number): void {
    const [bytes, gap] = [datagramBytes + PACKET_OVERHEAD_BYTES, now - this.lastArrival];
    this.recentBytes = this.recentBytes * this.fading(now) + bytes;
    this.lastArrival = now;
    // Only a burst's last packet is short, so the gap after a full one is the link's doing.
    if (this.wasFull && gap < LONGEST_GAP) this.estimate.sample(bytes, gap);
    this.fullBytes = Math.max(this.fullBytes - 1, bytes);
    this.wasFull = bytes >= Math.max(this.fullBytes, LEAST_FULL_BYTES);
  }

  private fading(now: Micros): number {
    return Math.exp((this.lastArrival - now) / FLOW_MEMORY);
  }
}
