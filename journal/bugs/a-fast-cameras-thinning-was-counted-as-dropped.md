# A fast camera's thinning was counted as dropped

Reports: none; found by a tester who tried to break the fix for [slow clocks](a-slow-clock-cost-pictures-without-a-count.md), since which it happens. It is still open.

**How it showed.** An SRT camera of 60 frames/s had a clock that ticks every 40 ms, at the right speed. Its MP4 had every second picture, evenly and in step. Yet the call had a `dropped` of 94 to 130, and a `problem`.
The count was the same after 14 s and after 30 s.

**Cause**, by reading. While a clock that shares timestamps cannot be judged, `input/push/spread.rs` doubts its rate, and pictures that are thinned out meanwhile are counted. When it proves right, the count is not taken back.

**What was tried.** We reproduced it without a network: 126 are counted in MPEG-TS with sound, which needs no burst, and 118 in a silent stream whose first second comes at once.
No fix was tried. Counting only once the clock is found slow would hide real losses of one that can never be judged. We kept the false alarm, which loses nothing.

**Test.** `known_issue_a_fast_camera_with_a_coarse_clock_can_have_its_thinning_counted_as_dropped` and
`known_issue_a_fast_camera_with_a_coarse_clock_that_starts_in_a_burst_is_said_to_drop_pictures`, in `crates/media/tests/inputs/changed_clock.rs`.
