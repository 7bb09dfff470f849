# One call's deletions stopped the recording of all

Reports: access-12.

**How it showed.** A token to administer one call deleted 524,288 takes that never were. The relay took 2.7 GB, and refused every camera.

**Cause.** Tombstones had no limit, and counted as takes.

**Fix.** A call may delete 50 takes a second that the relay never knew, twice what the commands can. Tombstones
[do not count, and are forgotten](tombstones-used-up-the-takes.md) when there are too many, first those of a call that has more than an eighth.

**Test.** `deleting_takes_that_never_were_stops_no_other_call_and_displaces_no_other_tombstone`.
