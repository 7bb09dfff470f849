/**
 * A viewer's dealings with a cluster: an edge, a standby, and the screen that they feed.
 *
 * `seats` gets it admitted and keeps it supplied with two relays. `failover` decides which of the
 * two to ask for media. Each is a `path`. When both have failed, the `door` finds others, and
 * `scouts` picks among them. It is the twin of `crates/core/src/viewer`.
 */

import type { Status } from "../../status";
import type { Net, NetEvent } from "../net";
import type { Picture, Screen } from "../screen";
import type { Gaze } from "../sphere";
import { type Micros, ms, NEVER, type Take, type Unit } from "../unit";
import { decodeMedia, decodeSign, type Sign } from "../wire/media";
import type { Answer, Refusal } from "../wire/message";
import { Paths } from "./failover";
import { noteOutage } from "./health";
import type { Path } from "./path";
import { type Credentials, type Guest, Seats } from "./seats";
import { Shift } from "./shift";

/** How often it looks at the health of its paths, if nothing else wakes it. */
const REVIEW_EVERY = ms(25);
/** Turn-to-sharp times are sent this often, and at most this many. */
const TURNS_EVERY = ms(5000);
const MAX_TURNS = 64;
/** What a turn that never became sharp counts as. */
const NEVER_SHARP_MS = 9999;
/** The user is told that the link is lost after this long without a first picture, or a next. */
const PATIENCE = { first: ms(6000), next: ms(2000) };

const REFUSALS: Record<string, Status> = { full: "full", version: "outdated" };

/** What a client tells the program around it. */
export interface Outputs {
  /** A take begins. */
  take(take: Take): void;
  /** A unit arrived whole, with a good checksum. */
  unit(unit: Unit): void;
  /** A frame is to be shown now. */
  picture(picture: Picture): void;
}

/** One watcher of one call. */
export class Client implements Guest {
  readonly paths = new Paths();
  private readonly seats: Seats;
  private readonly shift = new Shift(this.paths);
  /** What a relay has said about why there is no picture. */
  private notice: Status | undefined;
  /** How it stands if no relay has said anything, and until when. */
  private standing: { readonly status: Status; readonly until: Micros };
  private turnsMs: number[] = [];
  private turnsSent = 0;
  private reviewAt: Micros;

  constructor(
    now: Micros,
    credentials: Credentials,
    net: Net,
    private readonly screen: Screen,
    private readonly outputs: Outputs,
  ) {
    this.seats = new Seats(credentials, net, this.paths, this);
    this.standing = { status: "connecting", until: now + PATIENCE.first };
    this.reviewAt = now;
  }

  status(now: Micros): Status {
    return this.notice ?? (now < this.standing.until ? this.standing.status : "lost");
  }

  /** Takes a sample of the head. Its report leaves at the next wake, which is due at once. */
  look(now: Micros, gaze: Gaze): void {
    this.screen.look(now, gaze);
    for (const path of this.paths.all) path.onLook(now);
  }

  /** Notes how long a turn took to become sharp, for the relay's metrics. */
  turned(sharpMs: number): void {
    if (this.turnsMs.length >= MAX_TURNS) return;
    this.turnsMs.push(Math.round(Math.min(sharpMs, NEVER_SHARP_MS)));
  }

  /** Does whatever is due. Harmless when nothing is. */
  wake(now: Micros): void {
    if (this.reviewAt === NEVER) return;
    this.reviewAt = now + REVIEW_EVERY;
    const { paths, screen } = this;
    const picture = screen.poll(now);
    if (picture) {
      paths.shownAt = now;
      this.seats.onPicture();
      this.standing = { status: "live", until: now + paths.frameSpan + PATIENCE.next };
      if (this.notice !== "ended") this.notice = undefined;
      this.outputs.picture(picture);
    }
    noteOutage(now, paths);
    this.shift.wake(now);
    paths.restocked = screen.restocked();
    paths.chooseEdge(now, (screen.due()?.at ?? NEVER) < now);
    this.seats.keep(now);
    if (this.turnsMs.length > 0 && now - this.turnsSent >= TURNS_EVERY) {
      this.turnsSent = now;
      paths.all[0]?.connection.send({ type: "turns", sharp_ms: this.turnsMs.splice(0) });
    }
    screen.detour = paths.all[0]?.detour ?? screen.detour;
    for (const path of [...paths.all, this.shift.next]) path?.report(now, screen, paths.meter.rate);
  }

  /** When {@link wake} is next needed. Any call may change it. */
  deadline(): Micros {
    if (this.reviewAt === NEVER) return NEVER;
    const reports = [...this.paths.all, this.shift.next].map((path) => path?.deadline ?? NEVER);
    return Math.min(this.reviewAt, this.screen.deadline(), this.seats.door.deadline, ...reports);
  }

  onPathEvent(now: Micros, path: Path, event: NetEvent): void {
    this.paths.heard = now;
    if (path === this.shift.next) this.shift.onEvent(now, path, event);
    else if (event.type === "opened") path.onOpened(now);
    else if (event.type === "closed") this.seats.lose(now, path);
    else if (event.type === "message") this.onMessage(now, path, event.message);
    else {
      const sign = decodeSign(event.bytes);
      if (sign) this.onSign(now, path, sign);
      else this.onMedia(now, path, event.bytes);
    }
  }

  onTake(now: Micros, take: Take): void {
    if (!this.screen.begin(take)) return;
    this.notice = undefined;
    this.standing = { status: "connecting", until: now + PATIENCE.first };
    this.paths.take = take;
    this.outputs.take(take);
  }

  onWaiting(): void {
    if (this.notice !== "ended") this.notice = "waiting";
  }

  onRefused({ reason, retry_ms }: Refusal): void {
    this.notice = REFUSALS[reason] ?? "denied";
    if (retry_ms === null) this.reviewAt = NEVER;
  }

  private onMessage(now: Micros, path: Path, message: Answer): void {
    if ("ticket" in message) this.seats.ticket = message.ticket;
    switch (message.type) {
      case "welcome":
        path.onWelcome(now, message.relay);
        break;
      case "take":
        path.onCamera(now, true);
        this.onTake(now, message);
        break;
      case "waiting":
        path.onCamera(now, false);
        if (this.paths.all.every(({ hasCamera }) => !hasCamera)) this.onWaiting();
        break;
      case "ended":
        path.onCamera(now, false);
        this.notice = "ended";
        break;
      case "estimate":
        path.onEstimate(now, message.rate);
        break;
      case "leave":
        path.onLeave(now);
        break;
      case "detour":
        path.detour = ms(message.ms);
        break;
      case "shift":
        this.shift.begin(path, "beside" in message, () => this.seats.sit(now, message.place));
        break;
      case "seats":
        // In place of a welcome: its ticket was no longer good, and it has been admitted afresh.
        if (path.welcomed === undefined && path === this.paths.all[0])
          this.seats.take(now, message);
        else this.seats.onSpareSeat(now, message.places);
        break;
      case "refused":
        this.seats.lose(now, path, message);
    }
  }

  private onSign(now: Micros, path: Path, sign: Sign): void {
    this.paths.onRoundTrip(now, now - sign.answers);
    path.onSign(now, sign);
  }

  private onMedia(now: Micros, path: Path, datagram: Uint8Array): void {
    const media = decodeMedia(datagram);
    // Media may overtake the message that declares its take. Unacknowledged, it comes again.
    if (media.fragments.some(({ header }) => header.take > (this.screen.take?.id ?? -1))) return;
    this.paths.onMedia(now, path, media, datagram.length);
    for (const fragment of media.fragments) {
      const unit = this.screen.onFragment(now, fragment);
      if (unit) this.outputs.unit(unit);
    }
  }
}
