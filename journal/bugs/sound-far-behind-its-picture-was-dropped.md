# Sound far behind its picture was dropped in silence

Reports: none; found while pushing odd streams at the fix of ingest-11.

**How it showed.** A camera whose sound came 5 s after its pictures had none, live or recorded, and its status showed no problem.

**Cause.** Pictures waited for their sound only once decoded, so for 4 s and 512 MiB at most: 1.6 s of 4K.

**Fix.** Once sound has been seen to lag, `input/push/holdback.rs` holds pictures before the decoder until their sound has come, for up to 30 s and 64 MiB.
The first seconds of such sound were still dropped: until it comes it cannot be told from sound that has stopped, and a frame that has left cannot be changed.
So the stream is kept from the last sound on, and when sound comes after its picture has left, another decoder goes on from there in the same take (`input/push/pump.rs`).
The cost: viewers see those pictures twice, first in silence, and the call is that late afterwards. If the sound catches up, the delay shrinks by a tenth of a second each second.
A call whose sound has stopped keeps 30 s of its stream, within the 64 MiB that it could keep before. A change of codec or rate also dropped sound that was over 2 s behind, and no longer does.

**The recording** then had those seconds twice, and sound over 30 s behind was still dropped. A saved frame never changes, so each recorded frame now says where in its camera's stream it is from, and whether it is a repeat.
Sound that its own frame lacks is saved with a later one, with its time (`origin.rs`, `input/ledger.rs`). `export` puts it in its place, leaves out a repeat if the file has its first copy, and mixes what was said meanwhile with the picture that was seen (`export/places.rs`).
No lag is too long for that, and memory stays bounded: a frame carries three frames' worth, and still frames are made for it at the stream's end, or while over a minute of it waits. It no longer fails a drain.

That cost 19 bytes in each recorded frame, 66 kbit/s during a repeat and up to 200 for later sound, and those still frames. `list` and `fetch` count what is saved, repeats too.
Viewers and earlier releases pass over the marks. The `export` of an earlier release fails at late sound, as frames that it cannot decode.

Two more faults showed on the way. A decoder could be left before B-pictures, which then came after the picture that follows them. And after a change of codec, sound over 30 s behind began a new decoder with every second packet.

**What viewers get.** Until late sound comes, the stream is the same as one whose microphone has stopped, whose pictures must go on. So either viewers never hear that sound, or its pictures come again, or every call whose sound stops stands still.
Playing it beside later pictures would only trade a loss that is told for sound that is out of step by its whole lag. A higher limit would move the line, since a stream's past takes memory and its lag is the call's delay.
At first the pictures came again. But the call must become later by the lag in any case, so the picture now stands still for that long while the missed sound plays, and never goes back
(`viewers_hear_sound_that_suddenly_comes_late_and_see_no_picture_twice`). A take that is exported without the one before it begins with that still. This holds up to 30 s and 64 MiB. Beyond that the call would be too late to be live, so viewers do not hear the sound, which the call's `problem` says
(`known_issue_viewers_do_not_hear_sound_that_is_over_half_a_minute_behind`).

**Sound that is over 4 s behind from its first packet** is taken to be on a clock of its own, and is out of step by its lag. A microphone that starts that much later, and counts from zero, sends the same tags with the same timestamps in the same order.
We tried taking a first timestamp for the pictures' own clock whenever it lies among theirs. That put the late sound in step, but can only put that microphone out of step instead, and make its call later by as much, so we undid it
(`known_issue_sound_that_is_over_four_seconds_behind_from_its_first_packet_is_out_of_step`, `sound_that_begins_seconds_later_on_a_clock_of_its_own_is_in_step`).

**Test.** `sound_that_stays_many_seconds_behind_its_picture_is_awaited_once_that_is_known` and `the_start_of_sound_that_suddenly_comes_seconds_late_is_heard`, in `crates/media/tests/inputs/pushed.rs`.
`no_sound_is_lost_however_suddenly_it_falls_behind`, `no_sound_is_lost_when_it_falls_behind_in_mpeg_ts` and `sound_that_is_far_behind_is_kept_when_its_codec_changes`, in `timing.rs` beside it.
All of `late_sound.rs` there reads real MP4s, as does `an_export_has_each_picture_once_with_its_sound_however_late_that_came`. That and `the_status_says_when_sound_comes_too_late_for_its_picture` are in `crates/cli/tests/cluster/cameras.rs`.
