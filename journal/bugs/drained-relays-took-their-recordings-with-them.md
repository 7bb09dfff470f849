# Drained relays took their recordings with them

Reports: found by a tester of the operator's tools, and by a tester of the recorder's promises.

**How it showed.** With no fault at all.

| What the operator did | What happened |
|---|---|
| Removed three relays in turn, each once `status` was clean | Each exited with 0 within 0.1 s. The new relays had 0 of 149 frames |
| Gave three relays new disks in turn, with more recorded than a drain can copy | `status` was clean while 600 of 709 frames were on one disk, and 534 were lost |
| Stopped five of seven relays together | All said "drained". Once they were forgotten, `fetch` exited with 0 and 58 of 147 frames |

**Cause.** A draining relay counted its own replica, and those of others that drained, so it copied nothing. While a holder had yet to answer or to time out, the counts
stayed as they had been: "not known" read as "nothing lacks a copy". A drain that gave up only warned, and was forgotten like any other.

**Fix.** A holder that has not answered, or that drains, is no copy in the status. A draining relay hands over its frames, those with the fewest staying replicas first, and its manifests, also as a mere witness.
A static list does not say who drains, so each `status` between recorders does. A relay says so *before* it dials its peers anew: of two that leave together, at least one then knows of the other.
If a frame or a take is on no staying relay at the end, or its disk is unread, it exits with 1 and leaves the record of a lost relay in etcd.

**Cost.** A drain copies for up to `drain-s` where it used to end at once. At first [each restart left spare replicas behind](restarts-filled-the-disks.md). One that finds nobody to take over waits 3 s.
A cluster with unarchived recordings that is stopped as a whole exits with 1, and its relays are listed as lost until they return or are removed. `lacking_copy` can show a take for a round trip while a peer is dialled again.

**Not covered.** A relay that is killed while it drains [has a fix of its own](a-drain-that-was-cut-short-passed-for-an-orderly-one.md). The simulator's relays drain without this handover.

**Tests.** `drains::` in the recorder's tests, and with a real etcd `a_relay_that_drains_with_the_only_copy_fails_and_stays_listed_as_lost`.
