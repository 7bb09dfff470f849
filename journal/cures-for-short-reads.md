# Proposed cures for the last short reads

A review proposed a cure for each wrong answer that [four-last-wrong-answers.md](four-last-wrong-answers.md) had left. [An early take with a copied tombstone](bugs/a-copied-tombstone-erased-an-early-take.md) is now withheld.
The other three were first declined on paper, and later built. One was kept.

## Relays that joined unseen

**Built, and kept.** A new disk confirms nothing until an older one has remembered the catalog with it. The older relay clears a mark in the newcomer's record, after it has written its own memory.
The operator's permission needed no new command, since `catalog remove-relay` already says that the old disks are gone. All 600 tests of the catalog and the recorder passed, once the one that shows the fault gave the old relays up first.

| Choice | Why |
|---|---|
| The older relay clears the mark | The newcomer could have watched for older heartbeats, but the auditor also writes those keys, for relays that are down |
| One older disk is enough | To need two, a cluster of two could not save again after one was replaced under a new number |
| No wait if only one older disk is listed | Its failure alone would stop all saving, against the first promise |
| No wait in a rebuild | The roster is incomplete then, and saving is promised to go on |

**What it costs.** A new disk's first commit waits for up to a heartbeat, and the other home commits meanwhile. If every older relay is down, new ones confirm nothing until one returns or they are given up. Frames reach two disks as in an outage of the catalog, and `status` names the command.

**What is left.** The read is still short if the old relays were given up and then come back with the old files (`known_issue_an_old_copy_of_the_catalog_hides_relays_that_joined_unseen`).
By reading, so it is if the copy lists only one older disk, or if just one has seen the newcomers and is down with them.

## A copy that is made, used and put back within 10 s

Two cures were built, and neither was kept. `a_copy_that_is_put_back_within_ten_seconds_leaves_the_survivor_with_just_what_a_restart_does` runs the fault beside a plain restart, and finds the store and the survivor's disk equal.

| Built | Result |
|---|---|
| No relay vouches for a new term, however short its break | It cures the fault. It breaks the promise that dead relays fail no read through an election, and three tests: `relays_that_die_in_an_election_fail_no_read`, `dead_bystanders_fail_no_read_through_rolling_restarts_of_all_others_and_elections` and `after_a_long_outage_reads_fail_until_enough_disks_return_or_their_loss_is_accepted` |
| Nothing is confirmed in the first 10 s of a term, so that a copy cannot be used within a survivor's break | The fault stays. A snapshot of a running store begins no term, so the frames are confirmed in the old one. Saving would also pause for 10 s at every election, where about a second is promised |

So a cure must either fail reads after a plain election, or stop confirming whenever any one relay has been silent for under 10 s. Each breaks a promise for one ordinary fault.
The expected failure is `known_issue_a_copy_that_is_put_back_within_ten_seconds_hides_takes`.

## An end that an early release presumed

**Built, and not kept.** A read from the archive alone fails for a take that names no camera and has an end. That cures the expected failure.
But `recording verify --archive` then fails on the stored sample from caaae12, whose camera ended its take in order, with "frames from 13 on may have been saved". It would do so for every take that this release archived, which breaks the promise that stored recordings open unchanged.
No narrower rule exists, since the two manifests are equal.

## Two replicas in one zone

With an archive, [two of three replicas share a zone](bytes-between-zones.md). That was to be undone if it could break a promise, and by reading it cannot.

| Promise | Why it holds |
|---|---|
| A frame with its third replica survives any two relays | The three are on three relays, whatever their zones |
| The four promises hold through the loss of a zone | A frame is confirmed only in two zones, and the trials' judge asks what the loss of each zone would leave |
| They hold for a second zone, from 10 s after the first has returned | The first zone's disks are back by then, or repair has made the second zone's copy again |

A zone together with one more relay can still lose the seconds that the archive lacks. That is no promise, and stays a known issue.
