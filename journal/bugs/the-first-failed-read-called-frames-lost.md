# The first failed read called frames lost

Reports: none; found by the recorder's random trials, after the fix of recording-11.

While the holders' disks failed their reads, the first `fetch` or `verify` said that intact frames "are lost". Only a second one said that they were out of reach.

A relay said that it might have more in its listing, which comes before the read that fails. Its answer to that read was the same as for a damaged frame.

`missing` now has `has_more` too.

Tests: `the_read_that_first_meets_a_failing_disk_calls_no_frame_lost`, and `crates/recorder/tests/recording/trials.rs`.
