# A reconnection misdated all later frames of its take

**Found by.** An independent test of the pages (screens-12 and 13).

**How it showed.** A camera was stopped for 60 s. A note of 11:08:27 was then listed as of 11:07:25, a snapshot's name was as wrong, and a replay cut across the missing minute without a mark.

**Cause.** A take's frames are numbered without a gap, and readers dated a frame by the take's start and its number. Only the camera knew better.

**Fix.** The camera [lists its stalls](../dating-frames.md) in the manifest. Notes, snapshots and the replay's marks go by that list.

**Cost.** A stall writes the take's record a few more times. A new take begins after 24 stalls. Takes of earlier releases keep their wrong dates.

**Test.** `a_note_after_a_reconnection_is_dated_when_its_frame_was_filmed`, the two in `crates/recorder/tests/recording/stalls.rs`, and `web/test/replay.test.ts`.
