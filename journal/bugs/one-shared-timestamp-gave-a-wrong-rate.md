# One shared timestamp gave a wrong rate

Reports: none; found by a tester who tried to break the fix for [a tick a little longer than a frame](a-tick-a-little-longer-than-a-frame-cost-pictures.md), which had caused it.

**How it showed.** A good camera had one extra picture, with the timestamp of the one before, in its first half second. Its take kept a rate that was up to 26% too high, 12 for 10 and 27 for 24, so motion juddered.
A camera of 40 frames/s was taken for 43, and so halved, with nothing counted.

**Cause.** `picture_times` in `input/push/rate.rs` counted every such pair towards the rate. One made the steps seem to jitter, so ffprobe's exact rate gave way to a fit over half a second. A rate is never lowered later.

**Fix.** Pairs count at the start only if there are at least two. A clock whose tick is too long keeps making them.

**Cost.** A clock that makes only one pair in that time starts at the rate of its ticks, until the true one has been measured. A good camera that slips twice in that time is still taken for such a clock, whose first half second is just the same (`known_issue_two_pairs_that_share_timestamps_at_the_start_give_too_high_a_rate`).

**Test.** `one_pair_with_one_timestamp_at_the_start_leaves_the_rate`, in `crates/media/tests/inputs/changed_clock.rs`.
