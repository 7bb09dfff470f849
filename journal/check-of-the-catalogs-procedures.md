# An independent check of the catalog's procedures

Recording had just been rebuilt on the catalog, and its tests were its authors'. This check followed the guides to operations, recording and the archive on real processes.

## The method

There were three to seven relays in three zones, and three members of etcd 3.4.23 with TLS, all on loopback with the files of `deploy/`. Up to 24 synthetic cameras of 0.3 Mbit/s recorded throughout.
Most were built to print each confirmation with its time. Two loops fetched and listed through random relays. Each result was compared with what the cameras had been told before it began, and each
frame with its earlier reads. When disks were changed, the copies on them were counted whenever `status` said that the recordings were safe.
Everything shared four cores of a busy machine, so the load was light, and only the timed runs used a real disk.

## What broke

No saved frame was lost, and no fetch that succeeded was short. Most faults were in the word "safe", on which operators take disks away.

| What was seen | Cause | Now |
|---|---|---|
| "Safe" with one copy of everything, or with two zones of three down | Copies were wanted only from relays that were up | They are counted against all relays |
| "Safe" for 3 s after a drain, and just after a start on an empty disk | The catalog still counted the old copies. The status made up for that only if the relay was silent or loading | Every relay whose copies count must answer, be registered and not drain |
| "Safe" while a member used another catalog | Nothing compared them | `status` compares epochs, and names the relay |
| After an upgrade with etcd, the first relay of five ended the rebuild alone, and called 412 frames lost | The old release lists a stopped cluster's relays as gone, and those were not awaited | An upgrade awaits them |
| Cameras stayed in one zone for good after the others had returned | A relay on an empty disk knows no members for 0.2 s, and named only itself as a candidate. The camera took that for its whole list | A list that names no home is ignored while a home is healthy |
| A lasting warning that two disks were missing, after a disk had been copied | A reopened first epoch took its founders for replaced disks | It no longer does |
| Two catalogs on one machine, after the folder had been removed | Its process went on serving the unlinked file | The process ends, and all relays move to a new one |

The cameras that stayed in one zone took three wrong guesses: that busy relays refused them, that they blamed the relays that had died, and that a thin uplink had put the next try off.
A smaller script did not show the fault, since it wiped no disk. Printing the camera's state did: its zones vanished just as the relays returned.

## What held

These held: rolling restarts; removals; new, copied, swapped and restored disks; a zone's loss after another's outage; etcd down, without quorum, paused, lost, and restored from a snapshot with and
without `catalog rebuild`; deletion and expiry with holders down, restored or removed, and through a rebuild; an S3 archive with retirement, its outage, and a camera that returned to a retired take; and upgrades
with etcd, with an archive, with a static list, from a static list to etcd, and of `serve`.

A full etcd was expected to stop saving. It went on taking the catalog's transactions, and refused only the member list's writes.

| Longest wait for a confirmation, of six cameras, in seconds | Three runs |
|---|---|
| A machine with a home and etcd's leader falls silent | 0.81, 0.70, 0.71 |
| Its processes are killed | 0.60, 0.72, 0.69 |
| After etcd is healthy again, having been down | 0.13, 0.16, 0.13 |
| Having been paused | 0.11, 0.13, 0.12 |
| Having been cut off | 0.91, 0.86, 0.44 |

The last row depends on TCP's retransmission of a SYN. With the doubling waits of older kernels, the worst of ten cuts took 1.89 s. Dialling anew after 1.5 s made that 0.59 s.
With six relays and six calls, etcd's file stopped growing at 1.4 MB after two minutes. When it had been filled with 22 MB of history, the relays' compaction freed that within about a minute.

## What remains

- A relay that is alone, with an empty disk and an empty etcd, takes the cluster for new. It lists nothing until an old relay joins.
- A camera whose two homes are both cut off from etcd does not move to relays that reach it. Its frames reach two disks, and are confirmed once the cut ends.
- Logs that are put into a relay's folder by hand are listed only as its scan reaches them, unless `catalog rebuild` is run first.
