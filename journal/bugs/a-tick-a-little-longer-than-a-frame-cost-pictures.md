# A tick a little longer than a frame cost pictures

Reports: none; found by a tester who tried to break the fixes for [shared timestamps](pictures-that-shared-timestamps-were-dropped.md).

**How it showed.** A camera of 30 frames/s whose clock ticks every 40 ms got a take of 25. It played a fifth slower for 22 s, and then 11% of its pictures were dropped, with sound up to 116 ms early.

**Cause.** Only one timestamp in five is shared, which is too few for its pictures to be spread. And `input/push/rate.rs` took two packets with one time for one picture, so the rate was the clock's.

**Fix.** The container already tells where a picture begins. A second picture with one time now counts towards the rate, at the start and later. The timeline treats the rest as jitter.

**Cost.** At first [one such pair gave a good camera a wrong rate](one-shared-timestamp-gave-a-wrong-rate.md). At the start it now takes two.

**Test.** `a_clock_whose_tick_is_a_little_longer_than_a_frame_gives_the_true_rate`, in `crates/media/tests/inputs/changed_clock.rs`.
