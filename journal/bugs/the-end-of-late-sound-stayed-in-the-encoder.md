# The end of late sound stayed in the encoder

Reports: none; found while reading the export of late sound.

**How it showed.** When late sound lasted until a take or a connection ended, the MP4 lacked its last 7 to 26 ms.

**Cause.** Opus holds back 6.5 ms, and what does not fill a packet. That was written only after half a second of frames without late sound.

**Fix.** When a source ends or stalls with such a rest, one more still frame carries it (`live.rs`, `origin.rs`). That frame is the cost, in recorded takes whose sound was late just then.

Sound that came in time lost as much, which has [an entry of its own](the-end-of-a-takes-sound-stayed-in-the-encoder.md).

**Test.** `late_sound_that_lasts_until_the_end_of_a_take_is_recorded_to_its_last_sample`, in `crates/media/tests/inputs/late_sound.rs`.
