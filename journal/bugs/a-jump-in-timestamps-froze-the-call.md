# A jump in timestamps froze the call

Reports: ingest-6.

**How it showed.** A jump of a minute ahead gave a minute of one picture. After a jump back, frames were dropped for as long.

**Cause.** ffmpeg repeated and dropped frames to make a constant rate.

**Fix.** The ingest now takes FLV and MPEG-TS apart itself, and rewrites their timestamps (`input/push/clock.rs`). A track that jumps goes on from where it was,
and the other takes the same offset if it jumps too, so that they stay in step. ffmpeg's own correction treats a pause of one track as a jump, and so loses the step.
A gap that remains in both tracks is left out by the [timeline](drift-put-sound-seconds-late.md) if it is over 1 s. `publish` has ffmpeg read RTMP as `live_flv`, which corrects jumps back.
The cost is two small parsers of untrusted bytes in the ingest's process, in safe Rust.

**Test.** `a_jump_in_timestamps_costs_no_picture_and_no_sound` and `mpeg_ts_plays_on_when_its_timestamps_wrap_or_start_again`, in `crates/media/tests/inputs/pushed.rs`. `mangled_containers_cause_no_panic` tries the parsers.
