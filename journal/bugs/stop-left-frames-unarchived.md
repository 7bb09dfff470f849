# An orderly stop left saved frames out of the archive

Reports: archive-12.

`serve` exited 0 with 220 frames saved and 120 archived. It killed its relays as soon as the frames were saved, and a relay's drain did not wait for the archive either.

Now a stopping relay uploads all that the archive lacks, without waiting for its turn or for a stretch to end, for up to `drain-s`. It warns if any is left, and `serve` then exits with 1.
A stop takes those 20 s if the archive is down.

Tests: `a_relay_that_is_to_stop_uploads_what_it_has_without_waiting` in `crates/recorder/tests/recording/doubt.rs`, and `an_orderly_stop_leaves_every_saved_frame_in_the_archive_and_no_other_archive_will_do` in `crates/cli/tests/cluster/serve.rs`.
