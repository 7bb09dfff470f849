# A deleted take stayed in an archive

Reports: none; found while trying to break the fixes of archive-1 and archive-15.

Of five relays, two had one archive and three another, as during a move. `delete` exited 0, and two objects stayed for good: a relay that heard of the deletion together with another's erasure did not erase its own archive.
And relays that had been restarted without `--archive` said "Deleted" of a take all of whose frames were there.

Now every relay to which a deletion is news takes it to its own archive, which costs a few requests each. `delete` waits for the erasure of any take that has archived frames, and fails if none comes.

Tests: `a_relay_that_hears_late_of_a_deletion_erases_its_own_archive_too` and `relays_that_were_started_without_their_archive_do_not_say_that_a_take_is_erased`, in `crates/recorder/tests/recording/doubt.rs`.
