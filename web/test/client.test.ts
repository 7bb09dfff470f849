/** Admission and failover in virtual time, against relays that do only what the protocol says. */

import { expect, test } from "vitest";
import { Client } from "../src/core/client";
import type { Dial, NetEvent } from "../src/core/net";
import { Screen } from "../src/core/screen";
import { BASE, checksum, type Micros, ms } from "../src/core/unit";
import { put, zigzag } from "../src/core/wire/bytes";
import type { Answer, Place, Request } from "../src/core/wire/message";
import { TAKE } from "./take";

const ROUND_TRIP = ms(150);
const FRAME: Micros = 33_333;
const PLACES: Place[] = [0, 1, 2].map((relay) => ({ relay, address: `10.0.0.${relay}:443` }));

const ALONE = 8;
const STARVED = 16;

/** The answer of a relay with a live base to a report that was sent at this time. */
function sign(sent: Micros, flags: number): Uint8Array {
  const out = [4];
  put(out, zigzag(sent));
  return Uint8Array.of(...out, 1 | flags);
}

/** A packet with one frame of the base: a keyframe of one byte. */
function basePacket(frame: number): Uint8Array {
  const out = [1];
  for (const integer of [frame, TAKE.id, 1, 0, BASE, frame, 0, frame * FRAME]) put(out, integer);
  const crc = checksum(Uint8Array.of(7));
  return Uint8Array.of(...out, crc >>> 24, crc >>> 16, crc >>> 8, crc, 0, 1, 7);
}

/** Three relays and one viewer. All of the round trip lies on the way up. */
class World {
  now: Micros = 0;
  readonly dead = new Set<number>();
  /** Those that hear no other relay. */
  readonly alone = new Set<number>();
  /** Whether the camera's frames reach the relays. */
  isFilming = true;
  /** Answers to newcomers, before they are given seats. */
  readonly refusals: Answer[] = [];
  readonly shownAt: Micros[] = [];
  readonly client: Client;
  private readonly peers: { relay: number; active: boolean; tell(event: NetEvent): void }[] = [];
  private pending: { at: Micros; act(): void }[] = [];

  constructor() {
    const screen = new Screen({ fovDeg: [90, 90], decoders: 0, delay: ms(245) });
    const outputs = { take() {}, unit() {}, picture: () => void this.shownAt.push(this.now) };
    this.client = new Client(0, { call: "hall", token: "" }, this.dial, screen, outputs);
    this.client.learn(PLACES);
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

  run(spanMs: number): void {
    for (const end = this.now + ms(spanMs); this.now < end; ) {
      this.now += ms(1);
      const due = this.pending.filter(({ at }) => at <= this.now);
      this.pending = this.pending.filter(({ at }) => at > this.now);
      for (const { act } of due) act();
      const bytes = basePacket(Math.floor(this.now / FRAME));
      const fed = this.peers.filter((peer) => peer.active && this.now % FRAME < ms(1));
      for (const peer of this.isFilming ? fed : []) peer.tell({ type: "datagram", bytes });
      if (this.client.deadline() <= this.now) this.client.wake(this.now);
    }
  }

  private readonly dial: Dial = ({ relay }, handler) => {
    let open = true;
    const tell = (event: NetEvent) => open && !this.dead.has(relay) && handler(this.now, event);
    const later = (act: () => void) => void this.pending.push({ at: this.now + ROUND_TRIP, act });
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
          (this.alone.has(relay) ? ALONE : 0) | (this.isFilming ? 0 : STARVED),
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

function watching(): World {
  const world = new World();
  world.run(4000);
  expect(world.relays).toEqual([0, 1]);
  return world;
}

test("150 ms away, one silent death after another freezes nobody for 500 ms", () => {
  const world = watching();
  world.dead.add(0);
  world.run(3000);
  expect(world.relays).toEqual([1, 2]);
  world.dead.add(1);
  world.run(3000);
  expect(world.relays[0]).toBe(2);
  expect(world.longestGap).toBeLessThan(ms(500));
});

test("nonsense from the edge is an error, and the standby follows the connection that this ends", () => {
  const world = watching();
  expect(() => world.tell(0, { type: "datagram", bytes: Uint8Array.of(9) })).toThrow("malformed");
  world.tell(0, { type: "closed" });
  world.run(2000);
  expect(world.relays).toEqual([1, 2]);
});

test("a draining edge is left, and not kept as the standby", () => {
  const world = watching();
  world.tell(0, { type: "message", message: { type: "leave" } });
  world.run(2000);
  expect(world.relays).toEqual([1, 2]);
});

test("an outage of its own link is called that, and heals", () => {
  const world = watching();
  for (const { relay } of PLACES) world.dead.add(relay);
  world.run(12_000);
  expect(world.client.status(world.now)).toBe("lost");
  world.dead.clear();
  world.run(2000);
  expect(world.client.status(world.now)).toBe("live");
});

test("a newcomer gets in past a dead entry, and tries again when told that the call is full", () => {
  const world = new World();
  world.dead.add(0);
  world.refusals.push({ type: "refused", reason: "full", detail: "", retry_ms: 3000 });
  world.run(3000);
  expect(world.client.status(world.now)).toBe("full");
  world.run(3000);
  expect(world.client.status(world.now)).toBe("live");
});

test("asked to move, it keeps both its relays until the third has answered", () => {
  const world = watching();
  const shift = () =>
    world.tell(0, { type: "message", message: { type: "shift", place: PLACES[2] as Place } });
  world.dead.add(2);
  shift();
  world.run(3000);
  expect(world.relays).toEqual([0, 1]);
  world.dead.clear();
  shift();
  world.run(3000);
  expect(world.relays).toEqual([2, 0]);
  expect(world.longestGap).toBeLessThan(ms(150));
});

test("asked by its standby to move, it keeps its edge", () => {
  const world = watching();
  const message = { type: "shift", place: PLACES[2] as Place, beside: 0 } as const;
  world.tell(0, { type: "message", message });
  world.run(1000);
  expect(world.relays).toEqual([0, 1]);
  world.tell(1, { type: "message", message });
  world.run(1000);
  expect(world.relays).toEqual([0, 2]);
});

test("an edge that is cut off from the other relays is left before its base runs out", () => {
  const world = watching();
  world.alone.add(0);
  world.run(3000);
  expect(world.relays).toEqual([1, 2]);
  expect(world.longestGap).toBeLessThan(ms(200));
});

test("an edge that dies soon after the standby is not waited for as if the link were out", () => {
  const world = watching();
  world.dead.add(1);
  while (!world.client.paths.all[1]?.isMute(world.now)) world.run(1);
  world.run(100);
  world.dead.add(0);
  world.run(3000);
  expect(world.relays[0]).toBe(2);
  expect(world.longestGap).toBeLessThan(ms(1400));
});

test("a standby that lacks the base too is not asked for it", () => {
  const world = watching();
  world.isFilming = false;
  world.run(550);
  expect(world.client.paths.all.map((path) => path.active)).toEqual([true, false]);
});
