/**
 * Moving to a lighter relay when asked to, without a moment in which either relay is alone.
 *
 * The viewer opens a third path and keeps the other two until that has shown a live base. It then
 * becomes the edge, the old edge becomes the standby, and only then is the old standby closed. If
 * it was the standby that asked, the new path simply takes its place.
 */

import type { NetEvent } from "../net";
import { type Micros, ms } from "../unit";
import { decodeSign } from "../wire/media";
import type { Paths } from "./failover";
import type { Path } from "./path";

/** A move that has not come about by now is given up. Nothing is lost by staying. */
const SHIFT_PATIENCE = ms(2000);

/** The move under way, if there is one. */
export class Shift {
  /** The relay that the viewer has been asked to move to. */
  next: Path | undefined;
  /** Whether that is to replace the standby, and not the edge. */
  private standsBy = false;

  constructor(private readonly paths: Paths) {}

  /** Takes a relay's request to move, unless a move is under way. */
  begin(asker: Path, standsBy: boolean, dial: () => Path): void {
    if (this.next || asker !== this.paths.all[Number(standsBy)]) return;
    [this.next, this.standsBy] = [dial(), standsBy];
  }

  /** Takes an event on the third path. */
  onEvent(now: Micros, next: Path, event: NetEvent): void {
    if (event.type === "opened") next.onOpened(now);
    else if (event.type === "closed") this.drop();
    else if (event.type !== "message") {
      const sign = decodeSign(event.bytes);
      if (sign) next.onSign(now, sign);
    } else if (event.message.type === "welcome") next.onWelcome(now, event.message.relay);
    else if (event.message.type === "detour") next.detour = ms(event.message.ms);
    else if (!["take", "ticket"].includes(event.message.type)) this.drop();
  }

  /** Moves once the third path has answered, unless the viewer is in trouble just then. */
  wake(now: Micros): void {
    if (this.next && now - this.next.dialled > SHIFT_PATIENCE) this.drop();
    const [{ next, paths }, [edge, standby]] = [this, this.paths.all];
    if (!next || !edge || !standby) return;
    const calm = !edge.leaving && !standby.active && paths.scouts.length === 0;
    const ready = next.isReady(now) && !next.sign.alone && next.place.relay !== edge.place.relay;
    if (!calm || !ready || edge.isWorking(now)) return;
    this.next = undefined;
    if (!this.standsBy) edge.deactivate(now);
    paths.replace(now, this.standsBy ? [edge, next] : [next, edge]);
  }

  private drop(): void {
    this.next?.connection.close();
    this.next = undefined;
  }
}
