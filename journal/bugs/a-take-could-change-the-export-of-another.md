# One take could change the export of another

Reports: none; found while attacking the export of late sound.

**How it showed.** Whoever might publish to a call could put sound in the MP4 of its other takes, and have their repeated pictures left out.

**Cause.** Takes counted as one stream if their marks had the same number, which any viewer could read. And nothing kept a take's own sound and voices within it: they could lie up to a minute before or after their frames.

**Fix.** A stream's name is now the hash of a key that only its ingest has. A take that adds to earlier ones carries that key's signature of their numbers and its own (`crates/media/src/lineage.rs`). Without that it is exported in its own place.
A take's sound begins no earlier than its picture, and the picture stands still for sound that outlasts it, for up to 10 s.

A camera with a take before another's and one after it could still reach into that: with late sound for a time between its two takes, or with a late voice in a repeat. No packet is now put in a take of another stream.

That costs 8 more bytes in each recorded frame, and 119 to 231 in those that are repeats or have late sound, after a stream's first take. Someone who is speaking as a take ends adds a few still frames.

**Test.** `a_take_that_copies_the_marks_of_another_camera_neither_adds_to_its_export_nor_hides_any` and `the_sound_of_a_take_is_not_heard_over_the_takes_around_it`, with `two_takes_of_one_stream_put_no_sound_in_a_take_between_them`, in `crates/media/tests/inputs/late_sound.rs`.
