/** Holds this viewer to the Rust one. `crates/client/tests/vectors.rs` makes the vectors. */

import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Meter } from "../src/core/hop/meter";
import { Receiver } from "../src/core/hop/receiver";
import { Screen } from "../src/core/screen";
import { angleDeg, axesOf, degrees, directionOf, gaze, placeOf, tileAt } from "../src/core/sphere";
import { Malformed } from "../src/core/wire/bytes";
import { decodeMedia } from "../src/core/wire/media";
import { encodeReport } from "../src/core/wire/report";

function vectors(name: string) {
  const text = readFileSync(new URL(`vectors/${name}.jsonl`, import.meta.url), "utf8");
  const lines = text.trim().split("\n");
  return lines.map((line) => JSON.parse(line));
}

test("directions fall in the same places", () => {
  for (const { layout, gaze: angles, per_mille, tile } of vectors("sphere")) {
    const along = gaze(angles[0], angles[1]);
    const [, , direction] = axesOf(along);
    const place = placeOf(layout.projection, direction);
    for (const axis of [0, 1] as const) {
      expect(Math.abs(place[axis] * 1000 - per_mille[axis])).toBeLessThan(0.51);
    }
    expect(tileAt(layout, direction)).toBe(tile);
    const [x, y, z] = directionOf(layout.projection, place);
    const back = gaze(degrees(Math.atan2(x, z)), degrees(Math.asin(y)));
    expect(angleDeg(along, back)).toBeLessThan(0.001);
  }
});

test("the same packets are malformed", () => {
  for (const { packet, headers } of vectors("packets")) {
    const decode = () => decodeMedia(Buffer.from(packet, "hex")).fragments.map((it) => it.header);
    if (headers) expect(decode(), packet).toEqual(headers);
    else expect(decode, packet).toThrow(Malformed);
  }
});

test("the same packets give the same pictures and reports", () => {
  const [{ take, delay }, ...expected] = vectors("viewer");
  const [screen, receiver, meter] = [
    new Screen({ fovDeg: [80, 60], decoders: 12, delay }),
    new Receiver(),
    new Meter(),
  ];
  screen.begin(take);
  const lines = [];
  let now = 0;
  for (const { at, look, packet } of expected.filter((line) => !("picture" in line))) {
    while (screen.deadline() <= at) {
      now = Math.max(now, screen.deadline());
      const picture = screen.poll(now);
      if (picture) lines.push({ at: now, picture: picture.frame, levels: picture.levels });
    }
    now = at;
    if (look) {
      screen.look(now, gaze(look[0], look[1]));
      lines.push({ at, look });
    } else if (packet) {
      const bytes = Buffer.from(packet, "hex");
      const { number, fragments } = decodeMedia(bytes);
      receiver.onMedia(now, number);
      meter.onPacket(now, bytes.length);
      lines.push({ at, packet, units: fragments.filter((it) => screen.onFragment(at, it)).length });
    } else {
      const start = {
        count: 1,
        rate: meter.rate,
        roundTrip: 1000,
        holds: screen.holds(),
        partial: screen.partial(),
      };
      const [arrivals, view, due] = [receiver.arrivals(now), screen.view(), screen.due()];
      const report = encodeReport({ arrivals, active: true, view, due, start });
      lines.push({ at, report: Buffer.from(report).toString("hex") });
    }
  }
  for (const [index, line] of expected.entries()) expect(lines[index]).toEqual(line);
  expect(lines).toHaveLength(expected.length);
});
