# Wild jitter stretched time

Reports: none; found while pushing odd streams at the ingest.

**How it showed.** 540 pictures whose timestamps jittered by 100 ms either way became about 760 frames. At 80 ms they became about 590.

**Cause.** Each step back of over 100 ms was taken for a jump, and moved all that followed.

**Fix.** Among pictures that keep stepping back, a step of up to 250 ms is jitter too (`input/push/clock.rs`). The cost: a real jump so short, in such a stream, is not made good.
That alone left 560 to 581 frames, since the timeline allows for only 40 ms. So while they keep stepping back by over 50 ms, timestamps are put on a line through the last few dozen (`input/push/smooth.rs`), which leaves 542 to 545.
In the second or two that it takes to notice, sound is still bent, and can be 70 ms out of step. A short loss in such a stream is smoothed over too.

**Test.** `a_jitter_of_a_tenth_of_a_second_neither_stretches_time_nor_leaves_sound_out_of_step`, in `crates/media/tests/inputs/timing.rs`.
