/** When a viewer's paths are no longer enough: it needs another standby, or to enter afresh. */

import { type Micros, ms } from "../unit";
import type { Paths } from "./failover";
import { ANSWER_SLACK, type Path } from "./path";

/** Two paths that fell silent further apart than this and a round trip did so for different reasons. */
const APART = ms(250);

/** Whether the standby is missing or of no use, and the edge can be asked for another. */
export function needsStandby(now: Micros, paths: Paths): boolean {
  const [edge, standby] = paths.all;
  if (edge?.welcomed === undefined || paths.scouts.length > 0) return false;
  if (!standby || standby.place.relay === edge.place.relay) return true;
  // One that is draining is kept until the edge has taken over from it.
  if (standby.leaving && edge.started && !standby.active) return true;
  const isSilent = standby.isGone(now) || standby.isOverdue(now, paths.roundTrip);
  return (
    (isSilent && !edge.isMute(now)) ||
    (standby.sign.alone && !edge.sign.alone) ||
    (paths.isWell(now, edge) && !standby.hasCamera && edge.vouched > standby.heard)
  );
}

/** Takes its own link to be out if nothing at all has come in the time that every relay had to answer. */
export function noteOutage(now: Micros, { all, heard, roundTrip }: Paths): void {
  const isSilent = (path: Path) => path.isUnanswered(now, roundTrip);
  if (now - heard <= roundTrip + ANSWER_SLACK || !all.some(isSilent)) return;
  if (!all.every((path) => isSilent(path) || path.welcomed === undefined)) return;
  for (const path of all) path.isCut = true;
}

/**
 * Whether neither relay is of any use. Two that fall silent together get longer, since the fault is
 * most likely in the viewer's own link.
 */
export function isLost(now: Micros, { all, roundTrip, hasChoice }: Paths): boolean {
  const [edge, standby] = all;
  const isUseless = (path: Path) => path.isUseless(now, roundTrip);
  const isUnanswered = (path: Path) => path.isUnanswered(now, roundTrip);
  if (!edge) return true;
  if (!standby) return isUseless(edge) || edge.isSilent(now) || (hasChoice && isUnanswered(edge));
  const isUnaided = (one: Path, other: Path) =>
    (isUseless(other) ||
      (other.place.relay === one.place.relay && !isUseless(one)) ||
      other.owing(now) > one.owing(now) + roundTrip + APART) &&
    (isUseless(one) || isUnanswered(one));
  const areSilent = edge.isSilent(now) && standby.isSilent(now);
  return isUnaided(edge, standby) || isUnaided(standby, edge) || areSilent;
}
