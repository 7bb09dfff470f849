# A listing came before etcd's stamps

Reports: none; found by a developer while reviewing [the fix for snapshots](a-snapshot-passed-for-the-relays-own-disk.md).

A relay answered listings as soon as it had started, and read the stamps only once it followed one of etcd's members, which takes seconds if the first that it tries is down.
Meanwhile two homes that had booted from snapshots ended a take in silence where those did, though etcd was within reach and knew better.

Now a relay that starts asks all of etcd's members at once. Listings wait until one has answered or all have failed, and 2 s at most. Saving does not wait.

**Cost:** one more connection to each of etcd's members at a start. If etcd is silent, a read in a relay's first 2 s takes that much longer.

Tests: `a_listing_waits_for_the_stamps_that_are_on_their_way_from_etcd`, `a_relay_stops_awaiting_the_stamps_of_an_etcd_that_is_down_or_silent`.
