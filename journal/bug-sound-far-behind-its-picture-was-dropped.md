# Sound far behind its picture was dropped in silence

Reports: none; found while pushing odd streams at the fix of ingest-11.

**How it showed.** A camera whose sound came 5 s after its pictures had none, live or recorded, and its status showed no problem.

**Cause.** Pictures waited for their sound only once decoded, so for 4 s and 512 MiB at most: 1.6 s of 4K.

**Fix.** Once sound has been seen to lag, `input/push/holdback.rs` holds pictures before the decoder until their sound has come, for up to 7 s and 64 MiB.
The cost: the picture stands still once for about the lag, and is that late afterwards.
Sound that still misses its frame is logged, is the call's `problem` for a minute, and fails a drain in which it happens.

**What is left.** The first seconds of sound that suddenly lags cannot be kept. Until it comes it cannot be told from sound that has stopped, for which pictures must not wait long,
and a frame that has been published with silence cannot be changed. A hold of over 7 s would make the decoder seem hung, and is of no use in a call.

**Test.** `sound_that_stays_many_seconds_behind_its_picture_is_awaited_once_that_is_known` and `known_issue_the_start_of_sound_that_suddenly_comes_seconds_late_is_dropped`, in `crates/media/tests/inputs/pushed.rs`.
`the_status_says_when_sound_comes_too_late_for_its_picture`, in `crates/cli/tests/cluster/cameras.rs`.
