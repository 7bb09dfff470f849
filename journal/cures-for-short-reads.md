# Proposed cures for the last short reads

A review proposed a cure for each wrong answer that [four-last-wrong-answers.md](four-last-wrong-answers.md) had left. One was built: [an early take with a copied tombstone](bugs/a-copied-tombstone-erased-an-early-take.md) is now withheld.
The others were weighed against tests and samples that exist, and were not built.

## An end that an early release presumed

**The proposal.** A read of such a take from the archive alone fails, and `--partial` still opens it.

The sample of stored data from caaae12 has a take that its camera ended in order, with all 181 frames in the archive. Today's read of it prints the note about an unknown end, which is the very mark that the proposal would fail on.
So the proposal fails a whole recording of an earlier release, and the check of stored data with it. No narrower rule exists, since the two manifests are equal.

## A copy that is made, used and put back within 10 s

**The proposal.** Any break across a new term voids a witness.

An election is such a break. In `relays_that_die_in_an_election_fail_no_read`, two of four relays die and the store is away for 3 s. A survivor then sees a new term, no lower revision than it knew, and two silent disks.
It sees just the same if the store was copied, used by those two and put back in those seconds. So the proposal fails all reads, until `catalog accept-loss`, whenever two machines die of which one leads etcd.
That takes one power cut, where the wrong answer takes an operator who stops, copies, starts and restores etcd within 10 s. The proposal would work, and was declined for that price.

## Relays that joined unseen

**The proposal.** A new disk confirms nothing until an old one has noted it, or an operator allows it.

That would work too, since the old disks would then differ from those after a power cut. It costs nothing while any old relay runs. Once all are down, new relays would confirm no frame until a command is given.
The frames would still reach two disks and be missed by reads after the catalog's files are put back. They would only never have been called saved. It needs a mark in the roster, a memory on each disk and a command, and has not been tried.

## Two replicas in one zone

With an archive, [two of three replicas share a zone](bytes-between-zones.md). That was to be undone if it could break a promise, and by reading it cannot.

| Promise | Why it holds |
|---|---|
| A frame with its third replica survives any two relays | The three are on three relays, whatever their zones |
| The four promises hold through the loss of a zone | A frame is confirmed only in two zones, and the trials' judge asks what the loss of each zone would leave |
| They hold for a second zone, from 10 s after the first has returned | The first zone's disks are back by then, or repair has made the second zone's copy again |

A zone together with one more relay can still lose the seconds that the archive lacks. That is no promise, and stays a known issue.
