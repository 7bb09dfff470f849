# An old disk answered before it had caught up

Reports: recording-10.

Of two relays one was down, and the other had been put back from a backup. Once a new, empty relay joined, `fetch` left out a take in silence. Having heard from any relay counted as being up to date.

A relay now tells each peer when it has sent all its manifests, and a listing names the peers that have said so, and those that the relay's disk remembers. One silent member is answered for only by a relay that has caught up
with it, by two that started with takes on their disks, or if nothing shows that it ever had a take. While a relay of an earlier release answers, the earlier rule stands.

The last two left a gap, since they look just like a cluster that has restarted with one relay down, and like one whose third relay has never started. Both must be readable.
It is closed where [the disk itself shows that it is a copy](a-backup-passed-for-the-relays-own-disk.md).

A relay that etcd's list has forgotten is not missed either, so [those that are lost stay listed](relays-beyond-a-long-cut-were-forgotten.md).

Tests: `an_old_disk_has_not_caught_up_by_meeting_an_empty_one`.
