# Pictures whose timestamps jitter were dropped

Reports: none; found while pushing odd streams at the ingest.

**How it showed.** With ±30 ms at 30 frames/s, 6 to 18 of 180 pictures were dropped, and as many shown twice. Nothing said so.

**Cause.** `input/timeline.rs` gave each frame the picture of its own time, with 8 ms to spare, so of two pictures that fell in one frame only one was shown.

**Fix.** A step that is too long may be a loss, but only jitter makes one that is too short. `input/cadence.rs` widens the tolerances by the shortest step of the last 5 s, so pictures fill one frame after another,
and frames shrink by up to 2% to follow the mean of their timestamps. The rate of a stream that jitters from the start is fitted over a second, and taken to be the nearest usual one.
The cost: such a stream opens half a second later, one picture may be shown twice when jitter begins, and the sound is up to 2% lower for some frames.
It also let [late pictures put the next out of step](late-pictures-put-the-next-out-of-step.md).

**Test.** `pictures_whose_timestamps_jitter_are_all_shown`, in `crates/media/tests/inputs/pushed.rs`, and `jitter_from_the_first_picture_on_costs_none_and_leaves_sound_in_step`, in `timing.rs` beside it.
