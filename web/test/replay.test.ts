import { expect, test } from "vitest";
import { Repeats, speechOf } from "../src/replay/speech";
import { Timeline } from "../src/replay/timeline";

const timeline = new Timeline({
  takes: [
    {
      take: { id: 7, fps: 30 },
      saved: [
        [0, 30],
        [60, 90],
      ],
      began_ms: 0,
    },
    { take: { id: 9, fps: 10 }, saved: [[5, 20]], began_ms: 0 },
  ],
  ended: true,
});

test("takes follow one another, and what was never saved is a gap", () => {
  expect(timeline.durationS).toBe(5);
  expect(timeline.gaps.map((it) => `${it.startS} to ${it.endS}`)).toEqual(["1 to 2", "3 to 3.5"]);
});

test("a step passes over gaps and into other takes, but not beyond the ends", () => {
  expect(timeline.beside({ take: 7, frame: 29 }, 1)).toEqual({ take: 7, frame: 60 });
  expect(timeline.beside({ take: 9, frame: 5 }, -1)).toEqual({ take: 7, frame: 89 });
  expect(timeline.beside({ take: 7, frame: 0 }, -1)).toBeUndefined();
  expect(timeline.beside({ take: 9, frame: 19 }, 1)).toBeUndefined();
});

test("a frame's time names that frame, even as a link rounds it", () => {
  for (let frame = 0; frame < 90; frame++) {
    const timeS = Number(timeline.timeOf({ take: 7, frame }).toFixed(3));
    expect(timeline.placeAt(timeS)).toEqual({ take: 7, frame });
  }
});

test("a moment in a take stays put however much of earlier takes is saved", () => {
  const later = { take: { id: 9, fps: 10 }, saved: [[5, 20]], began_ms: 0 } as const;
  for (const it of [timeline, new Timeline({ takes: [later], ended: true })])
    expect(it.placeIn(9, 1.2)).toEqual({ take: 9, frame: 12 });
  expect(timeline.placeIn(8, 1.2)?.take, "a deleted take leads to the next").toBe(9);
});

test("speech that has waited for a frame holds that frame until it has been heard", () => {
  const unitOf = (packets: number, firstMs: number) => {
    const view = new DataView(new ArrayBuffer(4 + 13 * packets));
    for (let nth = 0, at = 4; nth < packets; nth++, at += 13) {
      view.setUint16(at, 0x8000 + 11);
      view.setUint32(at + 6, nth);
      view.setInt16(at + 10, firstMs + 20 * nth);
    }
    return new Uint8Array(view.buffer);
  };
  expect(speechOf(unitOf(5, -80), 0.1).holdS).toBe(0);
  const { voices, holdS } = speechOf(unitOf(50, -8000), 0.1);
  expect(holdS).toBeCloseTo(0.9);
  expect(voices.map((it) => Math.round(50 * it.afterS))).toEqual([...voices.keys()]);
});

test("what two takes have both recorded of a voice is played once", () => {
  const repeats = new Repeats();
  const played = (speaker: number, indices: number[]) =>
    indices.filter((index) => repeats.isNew({ speaker, index }));
  expect(played(1, [20, 21, 22])).toEqual([20, 21, 22]);
  repeats.nextTake();
  expect(played(2, [21, 22])).toEqual([21, 22]);
  // The speaker later opens the page anew, and counts from the start.
  expect(played(1, [21, 22, 23, 24, 20])).toEqual([23, 24, 20]);
});

test("frames after a camera's absence are as late as they were filmed, and the place is known", () => {
  const stalls_ms = [
    [20, 60_000],
    [40, 70_000],
    [90, 99_000],
  ] as const;
  const first = { take: { id: 7, fps: 10 }, saved: [[0, 50]], began_ms: 1000, stalls_ms } as const;
  const next = { take: { id: 9, fps: 10 }, saved: [[0, 10]], began_ms: 200_000 } as const;
  const stalled = new Timeline({ takes: [first, next], ended: true });
  const dates = [19, 20, 45].map((frame) => stalled.filmedMs({ take: 7, frame }));
  expect(dates).toEqual([2900, 63_000, 75_500]);
  expect(stalled.restarts).toEqual([
    { atS: 2, filmedMs: 63_000 },
    { atS: 4, filmedMs: 75_000 },
    { atS: 5, filmedMs: 200_000 },
  ]);
});
