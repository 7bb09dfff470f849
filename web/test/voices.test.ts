import { expect, test } from "vitest";
import { Repeats } from "../src/replay/speech";
import { VoiceClock } from "../src/room/voices";

test.fails("known_issue_a_listener_drops_speech_that_the_present_has_just_overtaken", () => {
  const clock = new VoiceClock();
  clock.schedule(100, 2);
  clock.schedule(140, 2.8);
  expect(clock.schedule(101, 2.82)).toBeDefined();
});

test.fails("known_issue_a_replay_repeats_over_five_seconds_of_talk_that_two_takes_have", () => {
  const repeats = new Repeats();
  const talk = Array.from({ length: 500 }, (_, index) => ({ speaker: 1, index }));
  for (const packet of talk) repeats.isNew(packet);
  repeats.nextTake();
  expect(talk.filter((it) => repeats.isNew(it))).toEqual([]);
});
