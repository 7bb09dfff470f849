/** When a viewer's paths are no longer enough: it needs another standby, or to enter afresh. */

import { type Micros, ms } from "../unit";
import type { Paths } from "./failover";
import type { Path } from "./path";

/** Without a standby to turn to, it does so when the edge is this much later than a round trip. */
const UNAIDED_AFTER = ms(60);
/** Two paths that fell silent further apart than this and a round trip did so for different reasons. */
const APART = ms(250);

/** Whether the standby is missing or of no use, and the edge can be asked for another. */
export function needsStandby(now: Micros, paths: Paths): boolean {
  const [edge, standby] = paths.all;
  if (edge?.welcomed === undefined || paths.all.length > 2) return false;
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

/**
 * Whether neither relay is of any use. Two that fall silent together get longer, since the fault is
 * most likely in the viewer's own link. `hasChoice` says that there are other relays to find.
 */
export function isLost(now: Micros, { all, roundTrip }: Paths, hasChoice: boolean): boolean {
  const [edge, standby] = all;
  const isUseless = (path: Path) => path.isStranded(now) || path.isOverdue(now, roundTrip);
  const isUnanswered = (path: Path) => path.owing(now) > roundTrip + UNAIDED_AFTER;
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
