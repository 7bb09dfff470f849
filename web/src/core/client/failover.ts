/**
 * Which relay a viewer asks for media.
 *
 * It asks the standby at the first doubt, since a false alarm costs only some duplicates. It goes
 * on asking the edge too, and changes over only once the standby is clearly ahead. A thin or
 * broken link delays both alike, and so moves nobody.
 */

import { RecentMin } from "../extreme";
import { Meter } from "../hop/meter";
import { frameSpan, type Micros, ms, NEVER, type Take } from "../unit";
import type { Media } from "../wire/media";
import type { Path } from "./path";

/** An edge is doubted when nothing at all has come for this long. One that is idle answers. */
const SILENCE = ms(120);
/** With the next picture overdue it gets only a little more than the time between two answers. */
const SILENCE_IF_OVERDUE = ms(85);
/**
 * Or when packets come, but for this long no base is finished, or none that can be decoded. An
 * edge that cannot hear the viewer goes on sending, and repairs nothing.
 */
const STALL = ms(270);
/** Or when the picture has stood still for this long beyond a frame, whatever has come. */
const FROZEN = ms(170);
/**
 * But the base is not late while anything comes at this many times its rate, nor the picture while
 * the base does. That is a queue after a fall, or a keyframe on a thin link.
 */
const CATCHING_UP = 1.3;
/**
 * Once a frame is this late, the standby is asked whether it lacks it too. If so the camera is
 * late, and when it comes back two relays sending at once would overflow the link.
 */
const INQUIRE_AFTER = ms(100);
/** An edge that is busy sending keyframes gets this much longer: its standby has the same to send. */
const WORKING_GRACE = ms(300);
/** A relay that has only just been asked may have to fetch the call, and gets this much longer. */
const START_GRACE = ms(200);
/** An edge that has not answered this long after the standby did is doubted. */
const WELCOME_GAP = ms(150);
/** The standby takes over when it has sent this many more frames of the base than the edge. */
const LEAD_FRAMES = 3;
/** When the link comes back both relays answer together, and the edge is given this long to. */
const EDGE_FIRST = ms(8);
/** A standby's word counts against the edge's once it has been answering for this long. */
const STEADY_AFTER = ms(700);
/** The edge is doing well if its base has advanced this recently, beyond a frame. */
const EDGE_WELL = ms(300);
/** How long the least round trip is remembered, and what is assumed until it has been measured. */
const ROUND_TRIP = { memory: ms(30_000), first: ms(150) };

/** Where scouts begin among the paths, after the edge and the standby. */
export const SCOUTS = 2;

/** A viewer's two paths, and their health. */
export class Paths {
  /** The edge, then the standby, and for a moment scouts if both seem to have failed. */
  readonly all: Path[] = [];
  readonly meter = new Meter();
  take: Take | undefined;
  /** When anything last came, on any connection. */
  heard: Micros = 0;
  /** Whether it has ever had a standby, and so knows that there are other relays to find. */
  hasChoice = false;
  /** When the last picture was shown. */
  shownAt: Micros | undefined;
  /** When the screen last gained a frame that it can decode. */
  restocked = NEVER;
  /** Counts the times that the viewer has turned to a relay. */
  private starts = 0;
  private readonly roundTrips = new RecentMin(ROUND_TRIP.memory);

  get scouts(): Path[] {
    return this.all.slice(SCOUTS);
  }

  /** The least lately, to any relay. */
  get roundTrip(): Micros {
    return this.roundTrips.get() ?? ROUND_TRIP.first;
  }

  /** The time from one frame to the next. */
  get frameSpan(): Micros {
    return this.take ? frameSpan(this.take) : 0;
  }

  /** Closes a path. If it was the edge, the standby takes its place. */
  remove(now: Micros, path: Path): void {
    path.connection.close();
    this.all.splice(this.all.indexOf(path), 1);
    this.turnTo(now, this.all[0]);
  }

  /** Notes how long a report took to be answered. */
  onRoundTrip(now: Micros, span: Micros): void {
    this.roundTrips.push(now, span);
  }

  /** Takes a packet of so many bytes that came on a path. */
  onMedia(now: Micros, path: Path, media: Media, bytes: number): void {
    this.meter.onPacket(now, bytes);
    path.onMedia(now, media);
    const [edge, standby] = this.all;
    // The new edge's answer is queued behind this, or has overflowed.
    if (edge && standby && !edge.started && !standby.asked) edge.heard = now;
  }

  /** Goes on with these paths, the first as the edge, and closes any others. */
  replace(now: Micros, paths: readonly Path[]): void {
    const old = this.all.splice(0, this.all.length, ...paths);
    for (const path of old) if (!paths.includes(path)) path.connection.close();
    this.turnTo(now, paths[0]);
  }

  /** Asks the standby, stops asking it, or makes it the edge. `isOverdue` is of the next picture. */
  chooseEdge(now: Micros, isOverdue: boolean): void {
    const [edge, standby] = this.all;
    this.turnTo(now, edge);
    if (!edge || !standby) return;
    if (shouldLeave(now, edge, standby) || leads(now, standby, edge)) {
      edge.deactivate(now);
      this.replace(now, [standby, edge, ...this.scouts]);
    } else if (this.doubts(now, edge, standby, isOverdue)) {
      this.askStandby(now, edge, standby);
    } else if (wasFalseAlarm(now, edge, standby)) {
      standby.deactivate(now);
      edge.reprieve(now);
    } else if (
      (edge.troubled !== NEVER && standby.sign.answers < edge.troubled) ||
      edge.isLate(now, INQUIRE_AFTER + this.frameSpan) ||
      (!edge.hasCamera && edge.isUnanswered(now, this.roundTrip))
    ) {
      standby.poll(now);
    }
    this.tellStandby();
  }

  /** Whether the edge's base is advancing. */
  isWell(now: Micros, edge: Path): boolean {
    return edge.hasCamera && now - edge.vouched < EDGE_WELL + this.frameSpan;
  }

  /** Whether the edge or the standby has answered a request for media, and has the base. */
  isServed(now: Micros): boolean {
    return this.all.slice(0, SCOUTS).some((path) => path.started && path.isReady(now));
  }

  /** Whether a scout has been asked for media, and no old path is sending any. */
  awaitsScout(now: Micros): boolean {
    return this.scouts.some((scout) => scout.active) && !this.isServed(now);
  }

  /** Makes sure that a path is being asked for media. */
  turnTo(now: Micros, path: Path | undefined): void {
    if (!path || (path.active && !path.needsRestart(now))) return;
    path.activate(now, ++this.starts);
  }

  private askStandby(now: Micros, edge: Path, standby: Path): void {
    if (this.awaitsScout(now)) return;
    // If both are mute, the fault is most likely in the viewer's own link. When that comes back,
    // two relays sending at once would overflow it.
    if (standby.isMute(now)) {
      if (!standby.offering) standby.offer(now, ++this.starts);
      standby.poll(edge.deadline);
    } else if (standby.hasCamera && now - standby.recovered >= EDGE_FIRST) {
      this.turnTo(now, standby);
    }
  }

  private tellStandby(): void {
    const [edge, standby] = this.all;
    if (!edge || !standby || standby.active || standby.beside === edge.place.relay) return;
    standby.beside = edge.place.relay;
    standby.connection.send({ type: "standby", beside: standby.beside });
  }

  private doubts(now: Micros, edge: Path, standby: Path, isOverdue: boolean): boolean {
    if (edge.welcomed === undefined) {
      if (standby.welcomed === undefined) return false;
      return edge.isUnanswered(now, this.roundTrip) || now - standby.welcomed > WELCOME_GAP;
    }
    if (!edge.hasCamera || edge.isStranded(now)) return standby.hasCamera || standby.isMute(now);
    const started =
      Math.max(edge.activeSince ?? now, edge.welcomed) + (edge.hasDelivered ? 0 : START_GRACE);
    // The edge is not to blame for a base that the standby lacked too.
    const blamedFrom = Math.max(started, standby.starved);
    return (
      now - Math.max(edge.heard, started) > (isOverdue ? SILENCE_IF_OVERDUE : SILENCE) ||
      this.hasStalled(now, edge, standby, blamedFrom) ||
      this.hasFrozen(now, edge, blamedFrom)
    );
  }

  /** Whether no base that can be decoded has come for too long, with no queue to excuse that. */
  private hasStalled(now: Micros, edge: Path, standby: Path, blamedFrom: Micros): boolean {
    const restocked = Math.max(this.restocked, edge.restarted);
    const since = Math.max(Math.min(edge.vouched, restocked), blamedFrom);
    // What an offer brings is no excuse for the edge.
    const isQueued = this.meter.flow(now) >= this.catchingUpRate && !standby.offering;
    return now - since > STALL + this.patience(now, edge) && !isQueued;
  }

  /** Whether the picture has stood still for too long, and the edge's base is not catching up. */
  private hasFrozen(now: Micros, edge: Path, blamedFrom: Micros): boolean {
    const since = Math.max(this.shownAt ?? NEVER, edge.restarted, blamedFrom);
    const isCatchingUp = edge.baseRate(now) >= this.catchingUpRate;
    return now - since > FROZEN + this.patience(now, edge) && !isCatchingUp;
  }

  /** What is added to the limits on a stall and a freeze. */
  private patience(now: Micros, edge: Path): Micros {
    return this.frameSpan + (edge.isWorking(now) ? WORKING_GRACE : 0);
  }

  private get catchingUpRate(): number {
    return (this.take?.base_rate ?? 0) * CATCHING_UP;
  }
}

/** Whether to change over without waiting for a lead. The edge stops as the standby starts. */
function shouldLeave(now: Micros, edge: Path, standby: Path): boolean {
  if (edge.welcomed === undefined && standby.started && standby.isReady(now)) return true;
  // A standby is seldom heard from, and may be the very relay whose death has left the edge alone.
  const isFresh = standby.sign.answers >= edge.troubled;
  // An edge also takes a moment to notice a relay that has just come back.
  const joined = standby.dialled > edge.troubled ? standby.welcomed : undefined;
  const isSteady = now - Math.max(joined ?? -NEVER, standby.recovered) > STEADY_AFTER;
  const isCutOff = isFresh && isSteady && edge.sign.alone && !standby.sign.alone;
  const isUnfit = edge.leaving || isCutOff;
  // A keyframe that is under way would be delayed by a round trip.
  if (standby.hasCamera && edge.hasCamera) {
    return isUnfit && isFresh && standby.isReady(now) && !edge.isWorking(now);
  }
  // With no media to go by, the better of two is the one that can still be asked for seats.
  const answers = standby.welcomed !== undefined && !standby.leaving && !standby.isMute(now);
  return answers && (edge.isGone(now) || (isUnfit && (standby.hasCamera || !edge.hasCamera)));
}

/** Whether the base that is coming on one path is well ahead of that on another. */
function leads(now: Micros, one: Path, other: Path): boolean {
  return one.started && now - one.vouched < STALL && one.leadOver(other) >= LEAD_FRAMES;
}

/** Whether the standby is being asked though the edge has kept up with it. */
function wasFalseAlarm(now: Micros, edge: Path, standby: Path): boolean {
  const isIdle = !edge.isWorking(now) && edge.vouched < (standby.activeSince ?? edge.vouched);
  const isOvertaken = isIdle && standby.isWorking(now);
  return standby.asked && edge.started && standby.leadOver(edge) <= 0 && !isOvertaken;
}
