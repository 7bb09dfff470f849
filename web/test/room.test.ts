import { expect, test } from "vitest";
import { Eye } from "../src/input/eye";
import { markerOf, spotAt } from "../src/room/markers";
import { Room } from "../src/room/room";
import { VoiceClock } from "../src/room/voices";
import { gaze } from "../src/sphere";

test("a spot in view is marked where it was pointed at, and one out of view on the way to it", () => {
  const [view, fov] = [gaze(170, 20), [90, 50]] as const;
  const { at, inView } = markerOf(spotAt([0.8, -0.5], view, fov), view, fov);
  expect([inView, ...at]).toEqual([true, expect.closeTo(0.8), expect.closeTo(-0.5)]);
  const behindLeft = markerOf(gaze(-120, 0), gaze(0, 0), fov);
  expect(behindLeft).toEqual({ at: [expect.closeTo(-0.72), expect.closeTo(0)], inView: false });
});

test("an animated move says where it will stop, goes the short way, and yields to the user", () => {
  const eye = new Eye();
  eye.gaze = gaze(170, 0);
  eye.moveTo(gaze(-150, 10), 400);
  eye.glide(0.2);
  expect(eye.gaze.yawDeg).toBeCloseTo(-170);
  expect(eye.stop).toEqual({ gaze: gaze(-150, 10), inMs: 200 });
  eye.turn(1, 0);
  eye.glide(0.2);
  expect([eye.gaze.yawDeg, eye.stop]).toEqual([expect.closeTo(-169), undefined]);
});

test("a voice keeps its pace through jitter, starts anew after a silence, and plays a backlog whole", () => {
  const clock = new VoiceClock();
  const play = (index: number, nowMs: number) => {
    const atS = clock.schedule(index, nowMs / 1000);
    return atS && Math.round(atS * 1000);
  };
  expect([play(10, 0), play(11, 70), play(12, 71), play(11, 72)]).toEqual([60, 80, 100, undefined]);
  expect(play(100, 1700)).toBe(1760);
  const burst = Array.from({ length: 150 }, (_, step) => play(101 + step, 1701));
  expect(burst).toEqual(burst.map((_, step) => 1780 + 20 * step));
  // What is said after a silence of a second follows that, and the silence is shortened.
  expect([play(301, 2700), play(600, 9000)]).toEqual([4940, 9060]);
});

test("the mark of a recording shows on a page that has yet to have a picture", () => {
  const room = new Room({}, new Eye(), () => {}, new AbortController().signal);
  room.hear({ type: "call", recorded: true, locked: false });
  const markWhen = (status: "waiting" | "reconnecting" | "ended") => {
    room.onStatus(status, undefined);
    return room.isRecorded;
  };
  expect([markWhen("waiting"), markWhen("reconnecting"), markWhen("ended")]).toEqual([
    true,
    true,
    false,
  ]);
});
