/** Three relays that do only what the protocol says, and one viewer, in virtual time. */

import { Client } from "../src/core/client";
import type { Net, NetEvent } from "../src/core/net";
import { Screen } from "../src/core/screen";
import { BASE, checksum, type Micros, ms } from "../src/core/unit";
import { put, zigzag } from "../src/core/wire/bytes";
import type { Answer, Place, Request } from "../src/core/wire/message";
import { TAKE } from "./take";

const ROUND_TRIP = ms(150);
const FRAME: Micros = 33_333;
export const PLACES: Place[] = [0, 1, 2].map((relay) => ({
  relay,
  address: `10.0.0.${relay}:443`,
}));
/** Chromium closes a connection that has been unanswered for about this long. */
const GIVE_UP_MS = 6000;
/** TCP tries again after the first of these, and then ever half as often until the second. */
const TCP_RETRY = { first: ms(1000), last: ms(64_000) };

const LIVE = 1;
const ALONE = 8;
const STARVED = 16;

/** The answer of a relay to a report that was sent at this time. */
function sign(sent: Micros, flags: number): Uint8Array {
  const out = [4];
  put(out, zigzag(sent));
  return Uint8Array.of(...out, flags);
}

/** A packet with one frame of the base: a keyframe of one byte. */
export function basePacket(frame: number): Uint8Array {
  const out = [1];
  for (const integer of [frame, TAKE.id, 1, 0, BASE, frame, 0, frame * FRAME]) put(out, integer);
  const crc = checksum(Uint8Array.of(7));
  return Uint8Array.of(...out, crc >>> 24, crc >>> 16, crc >>> 8, crc, 0, 1, 7);
}

/** A relay's end of a connection. */
interface Peer {
  readonly relay: number;
  active: boolean;
  /** An event that `isLocal` comes from the browser itself. */
  tell(event: NetEvent, isLocal?: boolean): void;
}

/** All of the round trip lies on the way up. */
export class World {
  now: Micros = 0;
  readonly dead = new Set<number>();
  /** Those that hear no other relay. */
  readonly alone = new Set<number>();
  /** Those that have no base either. */
  readonly stranded = new Set<number>();
  /** Whether the camera's frames reach the relays. */
  isFilming = true;
  /** Whether the viewer's own link is out. */
  isCut = false;
  /** Answers to newcomers, before they are given seats. */
  readonly refusals: Answer[] = [];
  /** The relay that the page names, those that relays list, and whether these can be asked. */
  named = 0;
  listed = PLACES;
  canAsk = true;
  /** The relays that have been dialled, and how many of those handshakes have not succeeded. */
  readonly dialled: number[] = [];
  wasted = 0;
  readonly shownAt: Micros[] = [];
  readonly client: Client;
  private readonly peers: Peer[] = [];
  private pending: { at: Micros; act(): void }[] = [];

  constructor() {
    const screen = new Screen({ fovDeg: [90, 90], decoders: 0, delay: ms(245) });
    const outputs = { take() {}, unit() {}, picture: () => void this.shownAt.push(this.now) };
    const net: Net = { dial: this.dial, ask: this.ask, canAsk: () => this.canAsk };
    this.client = new Client(0, { call: "hall", token: "" }, net, screen, outputs);
  }

  get relays(): number[] {
    return this.client.paths.all.map((path) => path.place.relay);
  }

  get longestGap(): Micros {
    return Math.max(
      ...[...this.shownAt, this.now].map((at, i) => at - (this.shownAt[i - 1] ?? at)),
    );
  }

  /** Has a relay send something on all its connections. */
  tell(relay: number, event: NetEvent): void {
    for (const peer of this.peers) if (peer.relay === relay) peer.tell(event);
  }

  /** Runs with the viewer's link cut, for so long that the browser closes its connections. */
  cut(spanMs: number): void {
    const before = [...this.peers];
    this.isCut = true;
    this.run(GIVE_UP_MS);
    for (const peer of before) peer.tell({ type: "closed" }, true);
    this.run(spanMs - GIVE_UP_MS);
    this.isCut = false;
  }

  run(spanMs: number): void {
    for (const end = this.now + ms(spanMs); this.now < end; ) {
      this.now += ms(1);
      const due = this.pending.filter(({ at }) => at <= this.now);
      this.pending = this.pending.filter(({ at }) => at > this.now);
      for (const { act } of due) act();
      const bytes = basePacket(Math.floor(this.now / FRAME));
      const fed = this.peers.filter((peer) => peer.active && this.now % FRAME < ms(1));
      for (const peer of this.isFilming ? fed : []) {
        if (!this.stranded.has(peer.relay)) peer.tell({ type: "datagram", bytes });
      }
      if (this.client.deadline() <= this.now) this.client.wake(this.now);
    }
  }

  private reaches(relay: number): boolean {
    return !this.isCut && !this.dead.has(relay);
  }

  private after(span: Micros, act: () => void): void {
    this.pending.push({ at: this.now + span, act });
  }

  private readonly ask: Net["ask"] = (place, hear) => {
    const relay = place?.relay ?? this.named;
    const places = this.listed.toSorted((a, b) => +(b.relay === relay) - +(a.relay === relay));
    const connect = (wait: Micros) => {
      if (this.reaches(relay)) this.after(2 * ROUND_TRIP, () => hear(this.now, places));
      else this.after(wait, () => (wait < TCP_RETRY.last ? connect(2 * wait) : hear(this.now, [])));
    };
    connect(TCP_RETRY.first);
  };

  private readonly dial: Net["dial"] = ({ relay }, handler) => {
    let open = true;
    const tell: Peer["tell"] = (event, isLocal) => {
      if (!open || !(isLocal || this.reaches(relay))) return;
      if (event.type === "opened") this.wasted--;
      handler(this.now, event);
    };
    const later = (act: () => void) => this.after(ROUND_TRIP, act);
    this.dialled.push(relay);
    this.wasted++;
    const peer = { relay, active: false, tell };
    this.peers.push(peer);
    later(() => tell({ type: "opened" }));
    return {
      send: (request) =>
        later(() => {
          const message = this.answer(relay, request);
          if (message) tell({ type: "message", message });
        }),
      sendDatagram: ([, flags = 0]) => {
        const bytes = sign(
          this.now,
          (this.stranded.has(relay) ? ALONE : LIVE) |
            (this.alone.has(relay) ? ALONE : 0) |
            (this.isFilming ? 0 : STARVED),
        );
        later(() => {
          peer.active = (flags & 1) === 1;
          tell({ type: "datagram", bytes });
        });
      },
      close: () => {
        open = false;
      },
    };
  };

  private answer(relay: number, request: Request): Answer | undefined {
    const seats = (...except: (number | null)[]): Answer => {
      const places = PLACES.filter((it) => ![...this.dead, ...except].includes(it.relay));
      return { type: "seats", places, ticket: "ticket", take: TAKE };
    };
    if (request.type === "move") return seats(request.edge, ...request.avoid);
    if (request.type !== "join") return undefined;
    return request.ticket ? { type: "welcome", relay } : (this.refusals.shift() ?? seats());
  }
}
