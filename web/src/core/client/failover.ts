/**
 * Which relay a viewer asks for media.
 *
 * It asks the standby at the first doubt, since a false alarm costs only some duplicates. It goes
 * on asking the edge too, and changes over only once the standby is clearly ahead. A thin or
 * broken link delays both alike, and so moves nobody.
 */

import { frameSpan, type Micros, ms, NEVER, type Take } from "../unit";
import type { Path } from "./path";

/** An edge is doubted when nothing at all has come for this long. One that is idle answers. */
const SILENCE = ms(120);
/** Or when packets come, but for this long no base is finished. */
const STALL = ms(270);
/** Or when the picture has stood still for this long beyond a frame, whatever has come. */
const FROZEN = ms(170);
/**
 * But the base is not late while anything comes at this many times its rate, nor the picture while
 * the base does. That is a queue after a fall, or a keyframe on a thin link.
 */
const CATCHING_UP = 1.3;
/** An edge that is busy sending keyframes gets this much longer: its standby has the same to send. */
const WORKING_GRACE = ms(300);
/** A relay that has only just been asked may have to fetch the call, and gets this much longer. */
const START_GRACE = ms(200);
/** An edge that has not answered this long after the standby did is doubted. */
const WELCOME_GAP = ms(150);
/** The standby takes over when it has sent this many more frames of the base than the edge. */
const LEAD_FRAMES = 3;
/** A standby that has shown no live base for this long, while the edge has, is replaced. */
const STANDBY_PATIENCE = ms(1800);
/** An edge that has just been left gets only this long to prove that it can be the standby. */
const SUSPECT_PATIENCE = ms(600);
/** The edge is doing well if its base has advanced this recently, beyond a frame. */
const EDGE_WELL = ms(300);
/** With nothing from either relay for this long, the viewer enters the cluster afresh. */
const LOST_AFTER = ms(1000);

/** A viewer's two paths, and their health. */
export class Paths {
  /** The edge, then the standby. */
  readonly all: Path[] = [];
  take: Take | undefined;
  /** When the last picture was shown. */
  shownAt: Micros | undefined;
  /** Counts the times that the viewer has turned to a relay. */
  private starts = 0;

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

  /** Starts again with a new edge. If it may, one old path to another relay stays as the standby. */
  replace(now: Micros, edge: Path, keepSpare: boolean): void {
    const old = this.all.splice(0);
    const spare = old.find((path) => keepSpare && path.place.relay !== edge.place.relay);
    for (const path of old) if (path !== spare) path.connection.close();
    if (spare) edge.drawLevel(spare);
    this.all.push(edge, ...(spare ? [spare] : []));
    this.turnTo(now, edge);
  }

  /** Asks the standby, stops asking it, or makes it the edge. */
  chooseEdge(now: Micros): void {
    const [edge, standby] = this.all;
    this.turnTo(now, edge);
    if (!edge || !standby) return;
    const handedOver = edge.leaving && mayLeave(now, edge, standby);
    if (handedOver || (standby.active && standby.leadOver(edge) >= LEAD_FRAMES)) {
      this.all.reverse();
      edge.deactivate(now);
      edge.vouched = now + SUSPECT_PATIENCE - STANDBY_PATIENCE;
      this.turnTo(now, standby);
    } else if (standby.hasCamera && this.doubts(now, edge, standby)) {
      // If both are mute, the fault is most likely in the viewer's own link. When that comes back,
      // two relays sending at once would overflow it.
      if (standby.isMute(now)) {
        standby.deactivate(now);
        standby.poll();
      } else this.turnTo(now, standby);
    } else if (standby.active && (!standby.hasCamera || standby.leadOver(edge) <= 0)) {
      standby.deactivate(now);
    }
    this.tellStandby();
  }

  /** Whether the standby is missing, leaving or silent, and the edge can be asked for another. */
  needsStandby(now: Micros): boolean {
    const [edge, standby] = this.all;
    if (edge?.welcomed === undefined) return false;
    if (!standby || standby.leaving) return true;
    if (standby.isGone(now) && !edge.isMute(now)) return true;
    const hasNoBase = !standby.hasCamera || now - standby.vouched > STANDBY_PATIENCE;
    return this.isWell(now, edge) && hasNoBase;
  }

  /** Whether the edge's base is advancing. */
  isWell(now: Micros, edge: Path): boolean {
    return now - edge.vouched < EDGE_WELL + this.frameSpan;
  }

  /** Whether the edge is silent, and the standby is too or has nothing to send. */
  isLost(now: Micros): boolean {
    const patience = LOST_AFTER + this.frameSpan;
    return this.all.every((path) => {
      if (!path.hasCamera) return !path.active || path.isGone(now);
      // A handshake and a greeting take up to three round trips of a long path.
      if (path.welcomed === undefined) return now - path.dialled > patience * 2;
      return now - path.heard > patience;
    });
  }

  private turnTo(now: Micros, path: Path | undefined): void {
    if (!path || (path.active && !path.needsRestart(now))) return;
    path.activate(now, ++this.starts);
  }

  private tellStandby(): void {
    const [edge, standby] = this.all;
    if (!edge || !standby || standby.active || standby.beside === edge.place.relay) return;
    standby.beside = edge.place.relay;
    standby.connection.send({ type: "standby", beside: standby.beside });
  }

  private doubts(now: Micros, edge: Path, standby: Path): boolean {
    if (edge.welcomed === undefined) return now - (standby.welcomed ?? NEVER) > WELCOME_GAP;
    const started = Math.max(edge.activeSince ?? now, edge.welcomed) + START_GRACE;
    const quietFor = (since: Micros) => now - Math.max(since, started);
    const working = edge.working !== undefined && now - edge.working < SILENCE;
    const patience = this.frameSpan + (working ? WORKING_GRACE : 0);
    const busy = (this.take?.base_rate ?? 0) * CATCHING_UP;
    return (
      quietFor(edge.heard) > SILENCE ||
      (quietFor(edge.vouched) > STALL + patience && edge.receiver.flow(now) < busy) ||
      (quietFor(this.shownAt ?? NEVER) > FROZEN + patience && edge.baseRate(now) < busy)
    );
  }
}

/** Whether a draining edge can be left now. It stops as the standby starts, so nothing is missed. */
function mayLeave(now: Micros, edge: Path, standby: Path): boolean {
  const ready = !edge.hasCamera || standby.hasAnswered(now);
  return standby.welcomed !== undefined && !standby.leaving && ready;
}
