/** A viewer's connection to one relay: what has come on it, and when to report. */

import { Receiver } from "../hop/receiver";
import type { Connection } from "../net";
import type { Screen } from "../screen";
import { BASE, type Micros, ms, NEVER } from "../unit";
import type { Fragment, Media, Sign } from "../wire/media";
import type { Place } from "../wire/message";
import { encodeReport, MAX_PACKETS } from "../wire/report";

/** An edge gets a report with each look, but no more often than relays take them. */
const REPORT_GAP = ms(5);
/** It gets one this soon after a packet, or after this many, and this often in any case. */
const CONFIRM_AFTER = ms(20);
const CONFIRM_PACKETS = MAX_PACKETS / 3;
const EDGE_EVERY = ms(33);
/** A standby gets one this often, and again sooner if it has not answered. */
const STANDBY_EVERY = ms(1000);
const STANDBY_RETRY = ms(250);
/** How long the base's rate is averaged over. */
const BASE_MEMORY = ms(100);
/** After this much silence, a new start is a round trip quicker than finding out what was lost. */
const RESTART_AFTER = ms(300);
/** With a report unanswered for the first of these a path is mute, and for the second, gone. */
const MUTE_AFTER = ms(400);
const GONE_AFTER = ms(800);
/** An edge is asked for its estimate of the link this long after its last answer. */
const GAUGE_EVERY = ms(400);

/** A frame of a take. */
interface Mark {
  readonly take: number;
  readonly frame: number;
}

/** How many frames one mark is ahead of another. Any frame is far ahead of an older take's. */
const lead = (one: Mark, other: Mark) =>
  one.take === other.take ? one.frame - other.frame : (one.take - other.take) * NEVER;

/** One relay, as an edge or as a standby. */
export class Path {
  welcomed: Micros | undefined;
  /** Whether its relay is draining. */
  leaving = false;
  /** False from when its relay says that the call has no camera. */
  hasCamera = true;
  /** When it was last turned to, while media is wanted from it. */
  activeSince: Micros | undefined;
  /** When a unit's bytes last came, or any other answer. */
  heard: Micros;
  /** When it last showed that it has a live base, by sending some or by answering as a standby. */
  vouched: Micros;
  /** When it last showed that more of the base is on its way, unless that has come. */
  working: Micros | undefined;
  /** The edge that it was last told it stands by for. */
  beside: number | undefined;
  /** How long media takes to reach its relay from another region. */
  detour: Micros = 0;
  /** When the next report leaves. Never, until the connection opens. */
  deadline = NEVER;
  /** What its relay last said that the link can carry, in bits a second. */
  estimate = 0;
  readonly receiver = new Receiver();
  /** The newest base whose end has come on it. */
  private newest: Mark = { take: -1, frame: 0 };
  /** The count to put in reports until media flows. */
  private start: number | undefined;
  private reported = NEVER;
  /** When the first report since the last answer left. */
  private owingSince = NEVER;
  private gaugeAt = 0;
  /** The base's bytes lately, fading with time, and when the last came. */
  private base = { bytes: 0, at: 0 };

  constructor(
    readonly dialled: Micros,
    readonly place: Place,
    readonly connection: Connection,
  ) {
    this.heard = this.vouched = dialled;
  }

  get active(): boolean {
    return this.activeSince !== undefined;
  }

  /** How many frames of the base more than another path it has brought. */
  leadOver(other: Path): number {
    return lead(this.newest, other.newest);
  }

  /** Starts level with another path: what that sent before it failed gives it no lead. */
  drawLevel(other: Path): void {
    this.newest = other.newest;
  }

  /** Whether it has lately shown a live base, beyond welcoming the viewer. */
  hasAnswered(now: Micros): boolean {
    return this.vouched > (this.welcomed ?? NEVER) && now - this.vouched < STANDBY_EVERY * 1.5;
  }

  /** Whether its reports have long gone unanswered. */
  isMute(now: Micros): boolean {
    return now - this.owingSince > MUTE_AFTER;
  }

  /** Whether it has been mute for so long that its relay must be dead or out of reach. */
  isGone(now: Micros): boolean {
    // A relay without a camera answers a standby only by saying so, once a second.
    const byNotices = !this.hasCamera && !this.active;
    return now - this.owingSince > GONE_AFTER + (byNotices ? STANDBY_EVERY : 0);
  }

  /** Has it report as often as an edge does, without asking for media. */
  poll(): void {
    this.reportBy(this.reported + EDGE_EVERY);
  }

  /** The bits a second at which the base has been coming in the last moments. */
  baseRate(now: Micros): number {
    return (this.recentBaseBytes(now) * 8e6) / BASE_MEMORY;
  }

  /** Whether media has stopped for so long that its relay's idea of the viewer is of no more use. */
  needsRestart(now: Micros): boolean {
    return this.start === undefined && now - this.heard > RESTART_AFTER;
  }

  /** Asks for media, as the viewer's `count`th start. */
  activate(now: Micros, count: number): void {
    this.activeSince ??= now;
    this.start = count;
    this.reportBy(now);
  }

  deactivate(now: Micros): void {
    if (this.active) this.reportBy(now);
    this.activeSince = this.start = undefined;
  }

  onOpened(now: Micros): void {
    this.reported = now - REPORT_GAP;
    this.deadline = now;
  }

  onWelcome(now: Micros): void {
    this.welcomed = this.vouched = now;
    this.hear(now);
  }

  /** Its relay has said whether the call has a camera. */
  onCamera(now: Micros, hasCamera: boolean): void {
    if (hasCamera && !this.hasCamera) this.vouched = now;
    this.hasCamera = hasCamera;
    this.heard = now;
    // This does not show that reports get through. An edge has signs to show that by.
    if (!this.active) this.owingSince = NEVER;
  }

  onSign(now: Micros, { live, dry, queued }: Sign): void {
    this.hear(now);
    this.onCamera(now, !dry);
    if (queued) this.working = now;
    if (this.active) return;
    if (live) this.vouched = now;
    this.deadline = this.reported + STANDBY_EVERY;
  }

  onEstimate(now: Micros, rate: number): void {
    this.estimate = rate;
    this.gaugeAt = now + GAUGE_EVERY;
  }

  onLook(now: Micros): void {
    if (this.active) this.reportBy(now);
  }

  onMedia(now: Micros, media: Media, bytes: number): void {
    this.receiver.onMedia(now, media.number, bytes);
    for (const fragment of media.fragments) {
      if (fragment.header.track === BASE) this.onBase(now, fragment);
      this.hear(now);
      this.start = undefined;
    }
    // Media on a standby means that it has missed being told to stop.
    this.reportBy(this.receiver.untold() >= CONFIRM_PACKETS ? now : now + CONFIRM_AFTER);
  }

  /** Sends a report if one is due. `rate` is the link's, as seen on any path. */
  report(now: Micros, screen: Screen, rate: number): void {
    if (now < this.deadline) return;
    const { active, start: count } = this;
    this.reported = now;
    this.owingSince = Math.min(this.owingSince, now);
    this.deadline = now + (active ? EDGE_EVERY : this.hasCamera ? STANDBY_RETRY : STANDBY_EVERY);
    const start =
      count === undefined
        ? null
        : { count, rate, holds: screen.holds(), partial: screen.partial() };
    const [arrivals, view, due] = [this.receiver.arrivals(now), screen.view(), screen.due()];
    this.connection.sendDatagram(encodeReport({ arrivals, active, view, due, start }));
    if (!active || now < this.gaugeAt || this.welcomed === undefined) return;
    this.gaugeAt = NEVER;
    this.connection.send({ type: "gauge" });
  }

  private hear(now: Micros): void {
    this.heard = now;
    this.owingSince = NEVER;
  }

  private onBase(now: Micros, { header, offset, bytes }: Fragment): void {
    this.base = { bytes: this.recentBaseBytes(now) + bytes.length, at: now };
    if (lead(header, this.newest) <= 0) return;
    this.working = now;
    if (offset + bytes.length < header.size) return;
    this.newest = header;
    this.vouched = now;
    this.working = undefined;
  }

  private recentBaseBytes(now: Micros): number {
    return this.base.bytes * Math.exp((this.base.at - now) / BASE_MEMORY);
  }

  private reportBy(at: Micros): void {
    this.deadline = Math.min(this.deadline, Math.max(at, this.reported + REPORT_GAP));
  }
}
