# A list that was edited while relays were stopped hid a take

Reports: none; found while trying to break [the fix for removed relays](a-removed-relay-recorded-where-no-read-looked.md).

Relays 2 and 3 recorded while 0 and 1 were stopped, and then failed. An operator took 3 off the static list, and started 0 and 1. `list` did without 2, exited 0, and lacked the take.

A removal counts only once every member has been heard since, but a relay knew of one only by seeing its list shrink. With a static list it kept none from before its start.

The host now remembers the members' numbers, beside [its note of the disk](a-snapshot-passed-for-the-relays-own-disk.md). That is enough, since after a boot the relay is behind in any case.

**Cost:** a small file in `/dev/shm`, read at each change of the list. Such a removal now costs what any other does.

Test: `a_removal_from_a_static_list_counts_for_relays_that_were_stopped_once_they_have_heard_the_rest`, with real processes.
