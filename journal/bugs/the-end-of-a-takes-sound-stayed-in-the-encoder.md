# The end of a take's sound stayed in the encoder

Reports: none; found by a developer while mending [the same for late sound](the-end-of-late-sound-stayed-in-the-encoder.md).

**How it showed.** The MP4 of every take lacked its last 7 to 26 ms of sound, and any that ran on into a frame without a picture.

**Cause.** Opus holds back 6.5 ms, and what does not fill a packet, and nothing brought that out. The timeline made no frame for sound that did not fill it.
A publisher that was stopped left the frames that it was encoding, and `export` cut the sound where the pictures end, though Opus has delayed it.

**Fix.** A file's last frame is known to be the last, and is padded with silence. A live one is not, so a still frame follows it with the rest, if the take is recorded and the rest is not silent (`live.rs`).
That happens when the input ends, when the publisher is stopped, and at once when a camera's connection ends, since the camera may go on at another ingest. The other three causes are mended where they were.

**Cost.** One still frame that no camera sent, in recorded takes, each time that one of those happens in the midst of sound. Above 37 frames/s a connection's end may take two. An MP4's sound is 6.5 ms longer than its pictures.

**What is left, and why it cannot be mended.** A publisher that dies, or that relays refuse for a later take, can send nothing more. Opus cannot code a sample before it has had the next 2.5 ms at least, and those come with the next frame.
So whichever frame was sent last, the end of its sound was not. Holding each frame back until the next has come would only lose that whole frame instead, and make every call a frame later.
Ending the Opus stream in each frame would put a click between any two.

**Test.** `crates/media/tests/inputs/endings.rs` measures tones in real MP4s to 3 ms. `the_last_sound_of_a_camera_that_has_gone_is_saved_before_its_take_ends` is in `crates/cli/tests/cluster/cameras.rs`,
and `known_issue_a_take_that_is_cut_short_lacks_the_last_hundredths_of_a_second_of_its_sound` in `crates/media/tests/inputs/late_sound.rs`.
