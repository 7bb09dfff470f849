# Forgotten losses, double imports, split calls, and what stays unknowable

[An independent check](check-of-the-records.md) and the known issues left these wrong answers. Three are mended, and three cannot be. The options were compared on paper, and only the chosen ones were built.

## A loss that nobody has accepted

Only the catalog's epoch said that a rebuild had done without some disks. So losing the catalog again did what `accept-loss` does.

| Option | Verdict |
|---|---|
| Relays go on remembering those that were given up, so that the next rebuild waits for them | It misses a relay that came back on a new disk, which has served by then and passes for the old one |
| **Each relay remembers the loss, and adds it to the next epoch with its first report** | Chosen |

Reading the code showed a second way to the same answer: the catalog is lost or rebuilt again before the first rebuild has ended, and the new disks are no longer blank. So relays remember replaced disks during a rebuild too.

The memory names its epoch, so a relay that was down for `accept-loss` does not undo it. If the epoch has changed as well before that relay returns, the loss has to be accepted again.
So does one whose disks return after the second rebuild, since nothing there says which disks were missing. Both fail aloud.

## Two imports of one take

`recording import` listed the call and then uploaded, so two could both find the number free. A read then refuses to choose between them.

| Option | Verdict |
|---|---|
| Refuse any second camera of a number | Two cameras on both sides of a partition have frames that exist nowhere else. An import has its file |
| Check in the survey that places a take | That comes with the first commit. A holder's report can make the record earlier, and frames that were never confirmed spoil the read too |
| A key for each number, which names its owner | Deletion, retirement and rebuilds would all have to keep it true |
| **Whoever first writes an import's record reads the number's records, and compares one key that all such writes change** | Chosen. It costs an import one more read, and other takes nothing |

The loser's record is a tombstone, for which erasing the frames and telling the sender already existed. A rebuild refuses nothing, since it may be entering confirmed frames. So two imports that both begin within a rebuild can still both be kept.
The command lists the call first, which fails during one, so that needs a rebuild to begin between the listing and the first frame.

That showed another wrong answer. The command took only a deleted *stream* for a failure, so importing a take that had been deleted with `--take` said "Imported". It now lists the call again, and succeeds only if its take is there.

## Calls whose relays cannot report

The ledger gave up on a silent relay after two minutes, which guessed that it was dead. A longer wait only moves the fault.

Now a call waits for a home while that is down for the catalog, and a stay waits likewise while its call may go on. The wait ends on evidence: the relay reports or restarts, the camera turns up elsewhere, the call is closed, or an operator gives the relay up.
A stay in a call that is over cannot begin again, so it keeps its two minutes, and a dead edge does not hold up a call's bill.

A later check of real processes found a camera told as lost whose ingest had been partitioned from the catalog since before the call. Only a second home had reported it, and said that frames had stopped when it was replaced.
So a second home now names the ingest, and the call waits for that relay if it is down.

**What it costs.** If both homes and the camera die together, `call.ended` waits for one of those, after a `camera.unheard`. A viewer who vanishes along with its relay, or within two minutes of any relay that stays down, is told at the call's end.

**What is left.** A relay that has heartbeats and cannot send its reports still has two minutes, and an ingest that has never reported is awaited only from when it is marked as down. A camera that begins a new take at another relay, over two minutes after its homes fell silent, begins a new call.

A keeper's report says that it goes by this rule. Earlier reports are folded as before, or an upgrade could bill a call again whose end had been told.

## A frame that was called lost

`status` once counted a lost frame for a second, after all relays and etcd had restarted. One way to that could be reproduced: a witness enters a frame that it has heard is held twice, before either holder has reported it.
Such frames now count only as out of reach while any disk has yet to testify. The run had also had a short outage of the bucket, so it is not proved that this was its cause.

## Relays that joined unseen

Take two histories. In one, all relays lose power and return. In the other they stop, the catalog's files are copied, two new relays save a call and stop, and the files and the member list are put back.
`relays_that_joined_unseen_leave_the_survivors_with_just_what_a_power_cut_does` runs both, and finds the store, the member list and every surviving disk equal. Reads must succeed after the first, so no rule can fail them after the second.

The archive does differ, and it is a witness already: `list`, `fetch` and `verify` list it after the catalog, and a test now shows that they find such a take. The API's lists ask only the catalog, and miss it until `catalog rebuild`.
To close that, they would have to wait for a walk of the whole bucket after each restart of etcd, and fail while the bucket is down. That was not built.

## Two leftovers of early releases

- **A tombstone that is copied in before the upgrade.** Releases before 979a6056 named a log by its number, and folders had no secret. Another cluster's tombstone beside our frames is then the same as our own, after a crash that came before the frames were erased.
  Those releases may have had no catalog, so to refuse it can undo a deletion. It is now a known issue with an expected failure.
- **An end that was presumed for an idle camera.** Its manifest and frames in the archive are those of a take that its camera ended. A read that failed for one would fail for every take that this release archived, and stored data must open whole.
  Only disks or the catalog have the later frames, and a read of the archive alone asks neither. It stays [as it was](what-no-survivor-can-know.md), with its note.
