# The end of late sound stayed in the encoder

Reports: none; found while reading the export of late sound.

**How it showed.** When late sound lasted until a take or a connection ended, the MP4 lacked its last 7 to 26 ms.

**Cause.** Opus holds back 6.5 ms, and what does not fill a packet. That was written only after half a second of frames without late sound.

**Fix.** When a source ends or stalls with such a rest, one more still frame carries it (`live.rs`, `origin.rs`). That frame is the cost, in recorded takes whose sound was late just then.

**What is left.** Sound that came in time loses as much at each take's end (`known_issue_the_last_hundredths_of_a_second_of_a_takes_sound_are_not_saved`). A live frame has left before it is known to be the last.
So that would take a still frame, which no camera sent, at the end of every take, or holding every frame back until the next has come. Neither has been tried.

**Test.** `late_sound_that_lasts_until_the_end_of_a_take_is_recorded_to_its_last_sample`, in `crates/media/tests/inputs/late_sound.rs`.
