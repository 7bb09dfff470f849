/** How a viewer is admitted, and keeps two relays for as long as it watches. */

import type { Connection, Net, NetEvent } from "../net";
import { type Micros, ms, NEVER, type Take } from "../unit";
import { type Answer, type Place, type Refusal, type Request, VERSION } from "../wire/message";
import { type Attempt, Door } from "./door";
import type { Paths } from "./failover";
import { isLost, needsStandby } from "./health";
import { Path } from "./path";
import { MAX_SCOUTS, tendScouts } from "./scouts";

/** A new standby is asked for within this long, at random, so that a failure starts no rush. */
const MOVE_SPREAD = ms(400);
/** If there is none to be had, it asks again after one to two times this. */
const MOVE_RETRY = ms(700);
/** A relay that has not shaken hands is dialled afresh after this long. */
const REDIAL_AFTER = ms(1500);
/** A relay that has failed is avoided for this long, which is longer than a home takes to notice. */
const AVOID_FOR = ms(2500);
const MAX_AVOIDED = 4;
/** If entering afresh brings no picture, the next time waits this long, and then twice as long. */
const REJOIN_WAIT = { first: ms(50), longest: ms(5000) };
/** A path that has been silent for this long is about to time out at the relay's end. */
const DEAD_AFTER = ms(29_000);

/** What a viewer shows at the door. */
export interface Credentials {
  readonly call: string;
  readonly token: string;
}

/** What is left to the rest of the viewer. */
export interface Guest {
  onPathEvent(now: Micros, path: Path, event: NetEvent): void;
  onTake(now: Micros, take: Take): void;
  onWaiting(): void;
  onRefused(refusal: Refusal): void;
}

/** Gets a viewer its paths. */
export class Seats {
  readonly door: Door;
  ticket: string | undefined;
  /** When to ask for a new standby, while it needs one. */
  private moveAt = NEVER;
  /** When it may next enter afresh, and how long it will wait after that. */
  private rejoinAt: Micros = 0;
  private rejoinWait = REJOIN_WAIT.first;
  private avoided: { readonly relay: number; readonly at: Micros }[] = [];

  constructor(
    private readonly credentials: Credentials,
    private readonly net: Net,
    private readonly paths: Paths,
    private readonly guest: Guest,
  ) {
    this.door = new Door(net, (now, attempt, event) => {
      paths.heard = now;
      const path = paths.all.find((passed) => passed.connection === attempt.connection);
      if (path) guest.onPathEvent(now, path, event);
      else if (event.type === "opened") this.onDoorOpened(now, attempt);
      else if (event.type === "closed") this.door.giveUp(now, attempt);
      else if (event.type === "message") this.onDoorMessage(now, attempt, event.message);
    });
  }

  /** A picture has been shown. */
  onPicture(): void {
    this.rejoinWait = REJOIN_WAIT.first;
  }

  /** Replaces a standby that is missing, leaving or silent, and both paths if both have failed. */
  keep(now: Micros): void {
    const dead = this.paths.all.findLast((path) => now - path.heard > DEAD_AFTER);
    if (dead) this.lose(now, dead);
    tendScouts(now, this.paths);
    this.knockIfLost(now);
    this.door.wake(now);
    const [edge, standby] = this.paths.all;
    if (!edge || !needsStandby(now, this.paths)) {
      this.moveAt = NEVER;
    } else if (this.moveAt === NEVER) {
      if (standby) this.avoid(now, standby);
      // A seat that was never taken is this viewer's trouble alone, and starts no rush.
      const isUntaken = standby?.welcomed === undefined || standby.place.relay === edge.place.relay;
      this.moveAt = now + (isUntaken ? 0 : MOVE_SPREAD * Math.random());
    } else if (this.moveAt <= now) {
      this.moveAt = now + MOVE_RETRY * (1 + Math.random());
      const avoid = this.avoided.filter(({ at }) => now - at < AVOID_FOR).map((it) => it.relay);
      edge.connection.send({ type: "move", edge: edge.place.relay, avoid });
    }
  }

  /** Takes the answer to its request to be admitted. */
  take(now: Micros, { places: [edge, standby], ticket, take }: Answer & { type: "seats" }): void {
    if (!edge) return;
    this.door.shut();
    this.ticket = ticket;
    this.paths.replace(now, [this.sit(now, edge)]);
    if (standby) this.paths.all.push(this.sit(now, standby));
    if (take) this.guest.onTake(now, take);
  }

  /** Takes the answer to its request for a standby. */
  onSpareSeat(now: Micros, places: readonly Place[]): void {
    if (!needsStandby(now, this.paths)) return;
    const [edge, old] = this.paths.all;
    // A new connection to a relay that answers, or has only just been dialled, would gain nothing.
    const isFresh = (path: Path) =>
      path.welcomed === undefined ? now - path.dialled < REDIAL_AFTER : !path.isMute(now);
    const held = [edge, old && isFresh(old) && !old.leaving ? old : undefined].map(
      (path) => path?.place.relay,
    );
    const place = places.find(({ relay }) => !held.includes(relay));
    // A draining standby goes even if there is no other. A silent one may yet come back.
    if (old && (old.leaving || place)) this.paths.remove(now, old);
    if (place) this.paths.all.push(this.sit(now, place));
  }

  /** Gives up a path, and, if that was refused and the last, its admission. */
  lose(now: Micros, path: Path, refusal?: Refusal): void {
    this.paths.remove(now, path);
    this.avoid(now, path);
    if (refusal && this.paths.all.length === 0) this.onRefused(now, refusal);
  }

  /** Tries the door while it is lost and has no scouts. */
  private knockIfLost(now: Micros): void {
    const { door, paths } = this;
    const [edge, standby] = paths.all;
    paths.hasChoice ||= !!standby && standby.place.relay !== edge?.place.relay;
    if (!isLost(now, paths) || paths.scouts.length > 0) door.rest(now);
    else door.knock(Math.max(now, this.rejoinAt), !!this.ticket);
  }

  private onDoorOpened(now: Micros, attempt: Attempt): void {
    if (this.ticket) {
      this.addScout(now, attempt);
    } else {
      this.door.awaitAnswer(now, attempt);
      attempt.connection.send(this.greeting());
    }
  }

  /** Greets a relay that has shaken hands. If the edge or the standby is missing, it takes that place. */
  private addScout(now: Micros, attempt: Attempt): void {
    const scout = new Path(now, attempt.place, attempt.connection);
    this.door.take(attempt);
    if (this.paths.scouts.length >= MAX_SCOUTS) {
      scout.connection.close();
      return;
    }
    this.door.rest(now);
    if (now >= this.rejoinAt) {
      this.rejoinAt = now + this.rejoinWait;
      this.rejoinWait = Math.min(this.rejoinWait * 2, REJOIN_WAIT.longest);
    }
    scout.connection.send(this.greeting());
    scout.onOpened(now);
    this.paths.all.push(scout);
  }

  private onDoorMessage(now: Micros, attempt: Attempt, message: Answer): void {
    if (message.type === "seats") {
      this.take(now, message);
    } else if (message.type === "waiting") {
      this.door.bePatient(now, attempt);
      this.guest.onWaiting();
    } else if (message.type === "refused") {
      this.onRefused(now, message);
    } else if (message.type === "leave") {
      this.door.giveUp(now, attempt);
    }
  }

  private onRefused(now: Micros, refusal: Refusal): void {
    this.ticket = undefined;
    this.door.shut();
    if (refusal.retry_ms !== null) this.door.knock(now + ms(refusal.retry_ms));
    this.guest.onRefused(refusal);
  }

  /** Dials a place with its ticket. */
  sit(now: Micros, place: Place): Path {
    this.door.learn(place);
    const connection: Connection = this.net.dial(place, (at, event) =>
      this.guest.onPathEvent(at, path, event),
    );
    const path = new Path(now, place, connection);
    connection.send(this.greeting());
    return path;
  }

  private avoid(now: Micros, { place: { relay } }: Path): void {
    const others = this.avoided.filter((other) => other.relay !== relay);
    this.avoided = [{ relay, at: now }, ...others].slice(0, MAX_AVOIDED);
  }

  private greeting(): Request {
    return { type: "join", version: VERSION, ...this.credentials, ticket: this.ticket };
  }
}
