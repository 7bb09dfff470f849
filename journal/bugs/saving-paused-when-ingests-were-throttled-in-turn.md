# Saving paused when ingests were throttled in turn

Reports: none; found while testing [the fix for homes that fail in part](saving-paused-when-a-home-failed-in-part.md).

**How it showed.** Under `--record=top`, with each ingest throttled 11 s after the last, saving paused for 2 to 6 s. The camera kept every frame.

**Causes and fixes.**

- The camera could not tell a throttled ingest from an uplink that swings, so it left each later than the last. But the second home's packets show the difference. Once nothing has been saved for half a second,
  a home is now replaced if its packets alone have met a long queue or heavy loss. Its successor gets back the rate that it had before, and is not blamed for the next 1.8 s.
- After the move, the few frames that the old ingest had lost waited behind all live tiles, which leave a tenth of a tight uplink. No later frame can be saved without them.
  They now go ahead of tiles from 0.5 to 2 s into a pause, if it is the ingest that lacks them.

With four ingests in turn behind a policer, a shaper or heavy loss, on 1.5 to 5 times the top level, saving paused for over 2 s in 125 runs of 200.
[Leaving a starved ingest](a-throttled-ingest-freezes-its-viewers.md) made that 24 of 50, and these two fixes 0 of 60.

**Tried.** Going ahead of unwatched tiles alone left 7 runs of 60 on the tightest uplink, where three viewers watch most tiles. Judging a path at once, before the other home could report the same queue,
raised changes of home on an uplink that swings from 5.7 to 8 a minute. The judgement must now stand for 200 ms.

**Cost.** On an uplink that swings between 0.3 and 12 Mbit/s under a recording of 4, the homes change 6.4 times a minute and not 5.7, and 14% of the view is at the base and not 10%.

**Tests.** `saving_pauses_for_under_two_seconds_when_ingests_are_throttled_in_turn_and_it_is_slow_to_catch_up` and `..._when_one_ingest_after_another_is_behind_a_long_queue`, in `crates/lab/tests/recording.rs`.
