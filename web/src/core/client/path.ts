/** A viewer's connection to one relay: what has come on it, and when to report. */

import { RecentMin } from "../extreme";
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
/** A standby that is being waited for gets one no more often than this. */
const POLL_GAP = ms(25);
/** Any other gets one this often, and again sooner if it has not answered. */
const STANDBY_EVERY = ms(1000);
const STANDBY_RETRY = ms(250);
/** How long the base's rate is averaged over. */
const BASE_MEMORY = ms(100);
/**
 * With no answer for this long a path is silent, unless packets are coming. When a link comes back,
 * they are ahead of the answer, and a third relay would only get in its way.
 */
const SILENT_AFTER = ms(1000);
/** A relay fetches the base from another of its region well within this time. */
const FETCH_WAIT = ms(100);
/** Part of a unit of the base, or a sign that it is queued, shows for this long that more will come. */
const WORKING_FOR = ms(120);
/** After this much silence, a new start is a round trip quicker than finding out what was lost. */
const RESTART_AFTER = ms(300);
/**
 * A welcome takes up to so many round trips and this much more. Both exceed a native viewer's,
 * because a WebSocket takes four, and is tried only after WebTransport has had a head start.
 */
const WELCOME = { roundTrips: 4.5, slack: ms(1000) };
/** An answer is overdue when it is this much later than a round trip. */
export const ANSWER_SLACK = ms(60);
/** With a report unanswered for the first of these a path is mute, and for the second, gone. */
const MUTE_AFTER = ms(400);
const GONE_AFTER = ms(800);
/** How long the least round trip is remembered. */
const ROUND_TRIP_MEMORY = ms(10_000);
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
  /** Since when its relay has been draining or alone. */
  troubled = NEVER;
  /** Whether it has yet to answer since the viewer's own link was out. */
  isCut = false;
  /** When it last answered after having been mute. */
  recovered = -NEVER;
  /** When its relay last said that it is waiting for the base itself. */
  starved = -NEVER;
  /** What its relay last said of itself. */
  sign: Sign = { answers: 0, live: false, dry: false, queued: false, alone: false, starved: false };
  /** When it was last turned to, while media is wanted from it. */
  activeSince: Micros | undefined;
  /** When a unit's bytes last came, or any other answer. */
  heard: Micros;
  /** When it last answered a start, or got its camera back. */
  restarted: Micros;
  /** When it last did that, or finished a newer base. */
  vouched: Micros;
  /** The edge that it was last told it stands by for. */
  beside: number | undefined;
  /** How long media takes to reach its relay from another region. */
  detour: Micros = 0;
  /** When the next report leaves. Never, until the connection opens. */
  deadline = NEVER;
  /** What its relay last said that the link can carry, in bits a second. */
  estimate = 0;
  private readonly receiver = new Receiver();
  /** When a packet of media last came, even an empty or an old one. */
  private stirred = -NEVER;
  /** The newest base whose end has come on it. */
  private newest: Mark = { take: -1, frame: 0 };
  /** When it last showed that more of the base is on its way, unless that has come. */
  private working = -NEVER;
  /** The count to put in reports until one is answered, and when the first of them was due. */
  private start: { readonly count: number; readonly since: Micros } | undefined;
  private reported = NEVER;
  /** When the first report since the last answer left. */
  private owingSince = NEVER;
  /** How long its signs take to come when the link has no queue. */
  private readonly roundTrips = new RecentMin(ROUND_TRIP_MEMORY);
  private gaugeAt = 0;
  /** The base's bytes lately, fading with time, and when the last came. */
  private base = { bytes: 0, at: 0 };

  constructor(
    readonly dialled: Micros,
    public place: Place,
    readonly connection: Connection,
  ) {
    this.heard = this.restarted = this.vouched = dialled;
  }

  get active(): boolean {
    return this.activeSince !== undefined;
  }

  /** Whether it is being asked for media, or has been offered a start. */
  get asked(): boolean {
    return this.active || !!this.start;
  }

  /** Whether it is being asked for media, and has answered that. */
  get started(): boolean {
    return this.active && !this.start;
  }

  /** Whether any of the base has come since it last started, or in answer to an offer. */
  get hasDelivered(): boolean {
    return (
      this.base.at > this.restarted && (this.activeSince ?? NEVER) - this.base.at < WORKING_FOR
    );
  }

  /** Whether its relay may start sending if it sees fit, though it is not asked to. */
  get offering(): boolean {
    return !this.active && !!this.start;
  }

  /**
   * Whether its relay has no base, and no way to get one. One that is new to the call takes a
   * while to find out that it is alone.
   */
  isStranded(now: Micros): boolean {
    const isFetching = this.started && this.hasCamera && this.newest.take < 0;
    const isOverdue = isFetching && now - this.restarted > FETCH_WAIT;
    return !this.sign.live && (this.sign.alone || isOverdue);
  }

  /** How many frames of the base more than another path it has brought. */
  leadOver(other: Path): number {
    return lead(this.newest, other.newest);
  }

  /** Whether it could take over: it answers, has the base, and is not about to go. */
  isReady(now: Micros): boolean {
    return this.sign.live && this.hasCamera && !this.leaving && !this.isMute(now);
  }

  /** Whether more of the base is on its way. */
  isWorking(now: Micros): boolean {
    return now - this.working < WORKING_FOR;
  }

  /** Whether it has not been welcomed in the time that this takes on a path of `roundTrip`. */
  isOverdue(now: Micros, roundTrip: Micros): boolean {
    const patience = roundTrip * WELCOME.roundTrips + WELCOME.slack;
    return this.welcomed === undefined && now - this.dialled > patience;
  }

  /** Whether its relay has nothing to send, or has not even shaken hands. */
  isUseless(now: Micros, roundTrip: Micros): boolean {
    return this.isStranded(now) || this.isOverdue(now, roundTrip);
  }

  /** For how long its reports have gone unanswered. */
  owing(now: Micros): Micros {
    return Math.max(now - this.owingSince, 0);
  }

  /** Whether that is longer than any round trip, or has an outage to explain it. */
  isMute(now: Micros): boolean {
    return this.isCut || this.owing(now) > MUTE_AFTER;
  }

  /** Whether an answer is overdue on a path of `roundTrip`. */
  isUnanswered(now: Micros, roundTrip: Micros): boolean {
    return this.owing(now) > roundTrip + ANSWER_SLACK;
  }

  /** Whether it is so long that its relay must be dead or out of reach. */
  isGone(now: Micros): boolean {
    return this.owing(now) > GONE_AFTER;
  }

  /** Whether nothing at all has come for so long that the cluster is worth entering afresh. */
  isSilent(now: Micros): boolean {
    return this.owing(now) > SILENT_AFTER && now - this.stirred > WORKING_FOR;
  }

  /** Whether its next frame of the base is this late, and not even on its way. */
  isLate(now: Micros, by: Micros): boolean {
    const hasHadBase = this.hasCamera && this.newest.take >= 0;
    return hasHadBase && now - this.vouched > by && !this.isWorking(now);
  }

  /** Has it report `at` this time without asking for media, unless it has only just done so. */
  poll(at: Micros): void {
    if (at - this.reported >= POLL_GAP) this.reportBy(at);
  }

  /** Counts the doubts about it from now, if it is in the middle of a unit of the base. */
  reprieve(now: Micros): void {
    if (this.isWorking(now)) this.restarted = this.vouched = now;
  }

  /** The bits a second at which the base has been coming in the last moments. */
  baseRate(now: Micros): number {
    return (this.recentBaseBytes(now) * 8e6) / BASE_MEMORY;
  }

  /** Whether media has stopped for so long that its relay's idea of the viewer is of no more use. */
  needsRestart(now: Micros): boolean {
    return this.started && now - this.heard > RESTART_AFTER;
  }

  /** Asks for media, as the viewer's `count`th start. */
  activate(now: Micros, count: number): void {
    this.activeSince ??= now;
    // Its relay may have taken up the offer already.
    this.start = { count: this.start?.count ?? count, since: now };
    this.reportBy(now);
  }

  /** Stops asking for media, but lets its relay begin the `count`th start if it sees fit. */
  offer(now: Micros, count: number): void {
    this.deactivate(now);
    this.start = { count, since: now };
  }

  deactivate(now: Micros): void {
    if (this.asked) this.reportBy(now);
    this.activeSince = this.start = undefined;
  }

  onOpened(now: Micros): void {
    this.reported = now - REPORT_GAP;
    this.deadline = now;
  }

  /** Its relay has said which it is, and that may be another than was expected there. */
  onWelcome(now: Micros, relay: number): void {
    this.place = { ...this.place, relay };
    this.welcomed = this.vouched = now;
    this.hear(now);
  }

  /** Its relay has said whether the call has a camera. */
  onCamera(now: Micros, hasCamera: boolean): void {
    if (hasCamera && !this.hasCamera) this.restarted = this.vouched = now;
    this.hasCamera = hasCamera;
  }

  onLeave(now: Micros): void {
    this.leaving = true;
    this.troubled = Math.min(this.troubled, now);
  }

  onSign(now: Micros, sign: Sign): void {
    if (this.start && sign.answers < this.start.since) return;
    if (this.active && this.start) {
      this.start = undefined;
      this.restarted = this.vouched = now;
    }
    if (this.isMute(now)) this.recovered = now;
    this.troubled = this.leaving || sign.alone ? Math.min(this.troubled, now) : NEVER;
    if (sign.starved) this.starved = now;
    this.onCamera(now, !sign.dry);
    if (sign.queued) this.working = now;
    this.sign = sign;
    this.roundTrips.push(now, Math.round(Math.max(0, Math.min(now - sign.answers, MUTE_AFTER))));
    this.hear(now);
    if (this.active) return;
    this.deadline = this.reported + (sign.live || sign.dry ? STANDBY_EVERY : STANDBY_RETRY);
  }

  onEstimate(now: Micros, rate: number): void {
    this.estimate = rate;
    this.gaugeAt = now + GAUGE_EVERY;
  }

  onLook(now: Micros): void {
    if (this.active) this.reportBy(now);
  }

  onMedia(now: Micros, media: Media): void {
    this.receiver.onMedia(now, media.number);
    this.stirred = now;
    for (const fragment of media.fragments) {
      if (fragment.header.track === BASE) this.onBase(now, fragment);
      // What comes before a start is answered may have lain in the link all through an outage.
      if (!this.start) this.hear(now);
    }
    // Media on a standby means that it has missed being told to stop.
    this.reportBy(this.receiver.untold() >= CONFIRM_PACKETS ? now : now + CONFIRM_AFTER);
  }

  /** Sends a report if one is due. `rate` is the link's, as seen on any path. */
  report(now: Micros, screen: Screen, rate: number): void {
    if (now < this.deadline) return;
    const [{ active }, count] = [this, this.start?.count];
    this.reported = now;
    this.owingSince = Math.min(this.owingSince, now);
    this.deadline = now + (active ? EDGE_EVERY : STANDBY_RETRY);
    const roundTrip = this.roundTrips.get() ?? 0;
    const start =
      count === undefined
        ? null
        : { count, rate, roundTrip, holds: screen.holds(), partial: screen.partial() };
    const [arrivals, view, due] = [this.receiver.arrivals(now), screen.view(), screen.due()];
    this.connection.sendDatagram(encodeReport({ arrivals, active, view, due, start }));
    if (!active || now < this.gaugeAt || this.welcomed === undefined) return;
    this.gaugeAt = NEVER;
    this.connection.send({ type: "gauge" });
  }

  private hear(now: Micros): void {
    this.heard = now;
    this.owingSince = NEVER;
    this.isCut = false;
  }

  private onBase(now: Micros, { header, offset, bytes }: Fragment): void {
    this.base = { bytes: this.recentBaseBytes(now) + bytes.length, at: now };
    if (!this.start && !this.sign.live) this.sign = { ...this.sign, live: true };
    if (lead(header, this.newest) <= 0) return;
    this.working = now;
    if (offset + bytes.length < header.size) return;
    this.newest = header;
    this.vouched = now;
    this.working = -NEVER;
  }

  private recentBaseBytes(now: Micros): number {
    return this.base.bytes * Math.exp((this.base.at - now) / BASE_MEMORY);
  }

  private reportBy(at: Micros): void {
    this.deadline = Math.min(this.deadline, Math.max(at, this.reported + REPORT_GAP));
  }
}
