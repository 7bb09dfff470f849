/**
 * What a viewer does with the relays that it has found by knocking afresh.
 *
 * Each handshake that comes through makes a *scout*: one more path, behind the two that may yet
 * recover. Only the first is asked for media. The others just say how they are. A scout replaces an
 * old path only once it has shown that it has the base.
 */

import { type Micros, ms } from "../unit";
import { type Paths, SCOUTS } from "./failover";
import { isLost } from "./health";
import type { Path } from "./path";

/** Enough to find a good relay beside two that have failed. */
export const MAX_SCOUTS = 3;
/** A scout has shaken hands, so it gets only a round trip and this long to be welcomed. */
const WELCOME_SLACK = ms(250);
/** One that has been of no use for this long is closed. */
const SCOUT_LIFE = ms(1000);

/** Closes the scouts that are of no use, seats one that is, or asks them. */
export function tendScouts(now: Micros, paths: Paths): void {
  dismiss(now, paths);
  seat(now, paths);
  if (!isLost(now, paths)) return;
  const [first, ...others] = paths.scouts;
  paths.turnTo(now, first);
  for (const scout of others) scout.poll(now);
}

function dismiss(now: Micros, paths: Paths): void {
  const isNeedless = isWhole(now, paths) && !paths.awaitsScout(now);
  for (const scout of paths.scouts.reverse()) {
    const life = scout.welcomed === undefined ? paths.roundTrip + WELCOME_SLACK : SCOUT_LIFE;
    const isVain = scout.isStranded(now) || now - scout.dialled > life;
    if (isNeedless || isVain || isTwin(now, paths, scout)) paths.remove(now, scout);
    else if (paths.isServed(now)) scout.deactivate(now);
  }
  const [edge, standby, scout] = paths.all;
  if (!scout && edge?.started && standby?.welcomed !== undefined && isTwin(now, paths, standby)) {
    paths.remove(now, standby);
  }
}

/** Has a scout that has the base take the place of an old path that has failed. */
function seat(now: Micros, paths: Paths): void {
  const [edge, standby] = paths.all;
  const [first] = paths.scouts;
  const scout = paths.scouts.find((it) => it.welcomed !== undefined && it.isReady(now));
  if (!edge || !standby || !scout) return;
  // The one that was asked is given its round trip first.
  if (scout !== first && first?.active && !first.isUnanswered(now, paths.roundTrip)) return;
  const takesOver = scout.active || (edge.isMute(now) && standby.isMute(now)) || isLost(now, paths);
  // The best reason for giving a path up comes first.
  const faults = (old: Path) =>
    [
      old.place.relay === scout.place.relay,
      !isFit(now, paths, old),
      old.welcomed === undefined,
      !old.active,
    ].reduce((rank, fault) => 2 * rank + Number(fault), 0);
  const [kept, worse] = faults(edge) <= faults(standby) ? [edge, standby] : [standby, edge];
  const others = paths.scouts.filter((it) => it !== scout);
  if (takesOver) {
    for (const other of [kept, ...others]) other.deactivate(now);
    paths.replace(now, [scout, kept, ...others]);
  } else if (!isFit(now, paths, worse)) {
    paths.replace(now, [kept, scout, ...others]);
  }
}

/** Whether there are an edge and a standby, and both are worth keeping. */
function isWhole(now: Micros, paths: Paths): boolean {
  const fit = paths.all.slice(0, SCOUTS).filter((path) => isFit(now, paths, path));
  return fit.length === SCOUTS && !isLost(now, paths);
}

function isFit(now: Micros, paths: Paths, path: Path): boolean {
  const isSecond = earlierTo(paths, path).length > 0;
  return !path.isMute(now) && !path.isUseless(now, paths.roundTrip) && !isSecond;
}

/** Whether a path leads to a relay that answers on an earlier one. */
function isTwin(now: Micros, paths: Paths, path: Path): boolean {
  return earlierTo(paths, path).some((it) => it.welcomed !== undefined && !it.isMute(now));
}

/** The paths before this one that lead to the same relay. */
function earlierTo({ all }: Paths, path: Path): Path[] {
  return all.slice(0, all.indexOf(path)).filter((it) => it.place.relay === path.place.relay);
}
