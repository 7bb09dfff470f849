/** Admission and failover in virtual time. */

import { expect, test } from "vitest";
import { ms } from "../src/core/unit";
import type { Place } from "../src/core/wire/message";
import { basePacket, PLACES, World } from "./world";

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
  while (world.dialled.length === 0) world.run(1);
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

// TCP tries ever more rarely, so a longer outage may take longer to heal.
test.each([
  [7, 2],
  [20, 2],
  [45, 10],
])("%i s without a link cost no handshake, and heal within %i s", (spanS, healS) => {
  const world = watching();
  world.cut(spanS * 1000);
  world.dead.add(0);
  world.run(healS * 1000);
  expect([world.client.status(world.now), world.wasted]).toEqual(["live", 0]);
});

test("where relays cannot be asked, a long outage costs few handshakes", () => {
  const world = watching();
  world.canAsk = false;
  world.cut(45_000);
  world.run(20_000);
  expect(world.client.status(world.now)).toBe("live");
  expect(world.wasted).toBeLessThanOrEqual(5);
});

test("where relays cannot be asked, one is found though the page's own is dead", () => {
  const world = watching();
  world.canAsk = false;
  world.dead.add(0).add(1);
  world.run(5000);
  expect([world.client.status(world.now), world.relays[0]]).toEqual(["live", 2]);
});

test("a handshake outlives a false recovery", () => {
  const world = watching();
  world.dead.add(0).add(1);
  while (world.dialled.at(-1) !== 2) world.run(1);
  // The link delivers what it held from the dead edge.
  world.dead.delete(0);
  world.tell(0, { type: "datagram", bytes: basePacket(0) });
  world.dead.add(0);
  world.run(2000);
  expect([world.relays.includes(2), world.wasted]).toEqual([true, 0]);
});

test("a viewer that waits for a camera learns of relays that are new since it came", () => {
  const world = new World();
  world.refusals.push({ type: "waiting" });
  world.listed = PLACES.slice(0, 1);
  world.run(700);
  expect(world.client.status(world.now)).toBe("waiting");
  world.listed = PLACES.slice(1);
  world.dead.add(0);
  world.named = 1;
  world.run(4000);
  expect(world.client.status(world.now)).toBe("live");
});

test("a relay that is found in an outage replaces no old one unless it has the base", () => {
  const world = watching();
  world.dead.add(0).add(1);
  world.stranded.add(2);
  world.run(4000);
  expect([world.dialled.includes(2), world.relays.slice(0, 2).toSorted()]).toEqual([true, [0, 1]]);
  world.stranded.clear();
  world.run(5000);
  expect([world.client.status(world.now), world.relays[0]]).toEqual(["live", 2]);
});

test("a standby is only offered a start once the viewer's own link is seen to be out", () => {
  const world = watching();
  world.isCut = true;
  world.run(400);
  expect(world.client.paths.all[1]?.offering).toBe(true);
});
