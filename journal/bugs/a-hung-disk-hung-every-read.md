# A hung disk hung every read

Reports: none; found by the recorder's random trials.

In a cluster with an archive, `fetch` and `verify` never ended if one holder's disk hung, although other relays had every frame.

A relay sends heartbeats to a reader that waits for the archive, so that a slow one is not given up. It sent them whenever any read was waiting, so also for its own disk.

It now sends them only while one of that reader's frames has been asked of the archive. Otherwise the reader gives the relay up after 3 s, as it does without an archive, and asks the other holders.

Tests: `a_read_goes_past_a_disk_that_hangs_although_there_is_an_archive_to_wait_for`, and `crates/recorder/tests/recording/trials.rs`.
