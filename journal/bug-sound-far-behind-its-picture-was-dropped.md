# Sound far behind its picture was dropped in silence

Reports: none; found while pushing odd streams at the fix of ingest-11.

**How it showed.** A camera whose sound came 5 s after its pictures had none, live or recorded, and its status showed no problem.

**Cause.** Pictures waited for their sound only once decoded, so for 4 s and 512 MiB at most: 1.6 s of 4K.

**Fix.** Once sound has been seen to lag, `input/push/holdback.rs` holds pictures before the decoder until their sound has come, for up to 30 s and 64 MiB.
The first seconds of such sound were still dropped: until it comes it cannot be told from sound that has stopped, and a frame that has left cannot be changed.
So the stream is kept from the last sound on, and when sound comes after its picture has left, another decoder goes on from there in the same take (`input/push/pump.rs`).
The cost: those pictures are shown and recorded twice, first in silence, and the call is that late afterwards. If the sound catches up, the delay shrinks by a tenth of a second each second.
A call whose sound has stopped keeps 30 s of its stream, within the 64 MiB that it could keep before. A change of codec or rate also dropped sound that was over 2 s behind, and no longer does.
Sound that still misses its frame is logged, is the call's `problem` for a minute, and fails a drain in which it happens.

**The limit.** Some limit there must be, since pictures are held for as long as sound is late. Beyond 30 s they no longer wait.
To refuse such a stream would save none of that sound, and would lose its pictures too.

**The seconds that come twice.** Until late sound comes, the stream is the same as one whose microphone has stopped, whose pictures must go on and be saved. A saved frame never changes, and its sound is part of it.
So either that sound is lost, or its pictures come again, or every call whose sound stops stands still for 30 s. Only the second loses nothing. It is logged.
To leave the first copy out of an export would need a take to say which of its frames replace others.

**Test.** `sound_that_stays_many_seconds_behind_its_picture_is_awaited_once_that_is_known` and `the_start_of_sound_that_suddenly_comes_seconds_late_is_heard`, in `crates/media/tests/inputs/pushed.rs`.
`no_sound_is_lost_however_suddenly_it_falls_behind`, `no_sound_is_lost_when_it_falls_behind_in_mpeg_ts` and `sound_that_is_far_behind_is_kept_when_its_codec_changes`, in `timing.rs` beside it,
as are `known_issue_sound_that_suddenly_comes_seconds_late_has_its_pictures_shown_twice` and `known_issue_sound_that_is_over_half_a_minute_behind_is_dropped`.
`the_status_says_when_sound_comes_too_late_for_its_picture`, in `crates/cli/tests/cluster/cameras.rs`.
