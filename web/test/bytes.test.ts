/** What a viewer does with bytes that the shared vectors do not cover. */

import { expect, test } from "vitest";
import { Assembler } from "../src/core/hop/assembler";
import { checksum } from "../src/core/unit";
import { Malformed } from "../src/core/wire/bytes";
import { decodeMessage, Splitter, withLength } from "../src/core/wire/message";
import { Throttle } from "../src/net/throttle";
import { packetsOf } from "../src/sound";

const bytes = new TextEncoder().encode("123456789");
const header = { take: 1, track: 0, frame: 0, parent: null, captured: 0, size: 9, checksum: 0 };

test("a unit with a bad checksum, or with two headers, is malformed", () => {
  expect(checksum(bytes)).toBe(0xe3069283);
  const assembler = new Assembler();
  expect(() => assembler.push(0, { header, offset: 0, bytes })).toThrow(Malformed);
  assembler.push(0, { header, offset: 0, bytes: bytes.subarray(0, 4) });
  const longer = { header: { ...header, size: 99 }, offset: 90, bytes };
  expect(() => assembler.push(0, longer)).toThrow(Malformed);
});

test("messages are found however the stream is cut, and an absurd length is malformed", () => {
  const message = withLength(new TextEncoder().encode('{"type":"ended"}'));
  const splitter = new Splitter();
  const found = [...message, ...message].flatMap((it) => [...splitter.push(Uint8Array.of(it))]);
  expect(found.map(decodeMessage)).toEqual([{ type: "ended" }, { type: "ended" }]);
  expect(() => [...splitter.push(Uint8Array.of(9, 0, 0, 0))]).toThrow(Malformed);
  expect(() => decodeMessage(bytes.subarray(0, 0))).toThrow(Malformed);
});

test("a unit of sound holds numbered packets", () => {
  expect(packetsOf(Uint8Array.of(0, 0, 1, 0, 0, 2, 7, 8, 0, 1, 9))).toEqual([
    { number: 256, bytes: Uint8Array.of(7, 8) },
    { number: 257, bytes: Uint8Array.of(9) },
  ]);
});

test("a throttle spaces packets out at its rate, and drops those that find 200 ms of queue", () => {
  const throttle = new Throttle<number>();
  throttle.rate = 80_000;
  for (const packet of [1, 2, 3, 4, 5]) throttle.offer(0, 942, packet);
  expect(throttle.crossed(150_000)).toEqual([{ at: 100_000, packet: 1 }]);
  expect(throttle.crossed(1e9).map(({ at }) => at)).toEqual([200_000, 300_000]);
});
