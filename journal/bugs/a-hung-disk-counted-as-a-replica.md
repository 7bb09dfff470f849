# A hung disk counted as a replica

Reports: recording-8.

A take had two copies for good, beside an empty and healthy relay, because a third relay's sync never returned. Its peers counted the frames that it reported as `coming`.

`lacking_copy` and a drain now count only synced frames. A relay whose sync has taken 3 s refuses frames and reports none as coming, so its peers copy them elsewhere.
A disk that is merely that slow costs a spare replica.

Tests: `the_third_replica_goes_past_a_disk_that_hangs`, `frames_that_wait_for_a_sync_still_lack_their_copy_and_hold_up_a_drain`.
