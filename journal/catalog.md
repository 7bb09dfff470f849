# One record of what is saved

## The problem

Eight known issues were reads that came out short in silence. Each had its own mechanism (witnesses, stamps, testimony, a roll), and each mechanism
had a gap, since no relay can know that a take has no more frames. With two relays of a hundred down, every read failed. So a frame is now confirmed only
once a linearizable store names it. [The manual](../docs/dev/catalog.md) describes the result.

The limit was load. Three etcd members on two CPUs carried 5,915 puts a second, and the catalog was to use a third of that at 3,000 calls.

## Where progress is written

| Option | Puts a second at 3,000 calls | Verdict |
|---|---|---|
| Only changes of holders, as in BookKeeper | About 2 | A dead camera's end must be asked of the holders. In an earlier model, one unnoticed rollback then sealed a take short |
| Each take's record, twice a second | 6,000, calculated | No slack |
| Each record every 1.5 s | 2,000, calculated | No frame is confirmed within a second |
| One key for each relay, with readers reading all such keys | 700, calculated | Each lookup reads 150 keys, and nothing can ever be retired safely |
| One key for each relay, named in the records that it covers | 1,202, counted, with 500 for reports of copies | Chosen. Only this one was built |

The price is fencing. With progress in the record itself, a late or paused writer is harmless. With a key of its own, a writer that was taken off a record could confirm frames where
no reader looks. Nine of the model's 23 mutants are ways of getting that wrong.

## Smaller choices

- **Saving goes on during a rebuild.** The first design had commits wait. The model holds without that, and a rebuild that waits for a dead relay would have stopped all saving.
- **Writes compare a key named after the epoch.** The revision of a fixed key is about 2 in every new etcd, so a late request would have passed in the next store too.
- **A record for each relay, and not each disk.** Copies name a relay and a disk, so a copied folder is simply another holder, and old disks leave nothing to clean up.
- **The auditor prompts repair.** If every holder instead read its own records after a change of the roster, 150 relays would make about 42,000 reads a second (calculated).
- **One sweep, and no index of takes that need care.** It is simpler, and costs time: 100,000 records take about 25 s after a relay's death, and a million would take four minutes.
- **Ages come from revisions.** A wall clock that is a year ahead would otherwise keep a take open for a year.

## What failed

| Found by | Mistake | Mend |
|---|---|---|
| Random series of faults on the real machines, beyond the first 1,000 | A report landed and lost its reply. The disk was then refilled, agreed with the cached record, and so was never reported | After a timeout, write even what changes nothing |
| Trials 11000000644 and 11000019694 | After a restore without a rebuild, a relay that had seen nothing newer listed from the backup before others noticed | Listings wait after an outage |
| Trial 11000009056 | A relay saw another epoch once, forgot it when the next request failed, and accepted a backup of its old one | The sight alone ends the epoch |
| Trial 11000020063 | A relay that started during the outage did not wait | It does |
| Real processes | `status` was clean with one copy of everything, since it wanted only what the relays that were up could hold | Count against all relays |
| Real processes | The first upgraded relay ended the rebuild alone, since etcd listed the others as gone | An old disk waits for those too |
| A test of `serve` | A rebuild made no record for a wholly archived take, so with the wrong archive it vanished | It makes one |
| A test of the ingest | The rest of a take, sent late by a draining ingest, was ranked last | A number that is one higher follows directly |

One guess was wrong on the way. Trial 11000009056 was first blamed on a fixed wait of 2 s after an outage, which was replaced by waiting for heartbeats. The trial still failed. The new wait stayed,
since it is usually shorter and rests on evidence.

The load test first showed 1,841 writes and 4.8 MB a second. Its cameras were at fault: they left out frames that they had yet to hear of, which filled records with gaps.

## Changes that nobody announces

This journal first said that a restore without a rebuild cannot be told from an outage, once all who saw more are dead. That was wrong for etcd's own restore.

| Sign | Verdict |
|---|---|
| The cluster's and members' ids | They are hashes of the flags, so the same command gives the same ids. Not built |
| The Raft term | It starts again, but a cluster without an election since its start has that term too. Not built |
| The Raft index against the revision | Chosen. A revision takes a log entry, and the restore keeps the revision but not the log. It needs no relay's memory, and cannot fire on a cluster that was never restored. A test does it with `etcdctl` |

A copy of etcd's folder keeps its log. Take two histories: in one, etcd stops and relays 0 and 1 die; in the other they save more, die, and etcd's files go back to that
moment. Every byte that relay 2 can reach is the same. Failing the read would fail it in the first history too, so it succeeds and names the two relays.
Likewise, empty disks on an empty etcd are exactly a new cluster. One such relay can save nothing, so it loses nothing by saying that it cannot know.

Takes that were put on a disk by hand could have been covered by making listings wait for every start's scan. That is 33 s for 100,000 takes, so the wait is only for a disk
whose keys have another hash than the relay remembers. A crash within a second of a new take causes it too.

The warning first missed one of its two relays: the auditor's rewrite of a dead writer's progress key passed for a heartbeat.

## What was checked

**On a real etcd** (3.4.23, three members on loopback without TLS), 150 catalogs ran in one process, with no media. All four processes shared four cores of a busy machine. Each figure is of one run.

| Case | Result |
|---|---|
| A new cluster of 150 | Ready in 1.2 s. In virtual time it takes under 0.4 s, and three relays under 0.1 s |
| 3,000 calls, from commit to confirmation | Median 227 ms, p99 431 ms, in 778 transactions a second. Each member used 0.4 of a core |
| The first 5 s, when all began at once | p99 921 ms |
| Listing under that load | Medians of 222 ms for a call and 337 ms for a page, which include waiting for the one thread that ran all 150 |
| 100,000 takes on three relays | Rebuilt in 58 s. A call then listed in at most 62 ms, and a page of 500 in 98 ms |

**The model** holds in seven sizes, the largest with 26,408,995 states. All have one frame. Two frames, and drains together with a writer and the store's loss, were given up as too large; the latter had passed 10 GB.
The search over pairs of faults on the real machines was stopped after about 45 minutes without a failure, and its shorter form has yet to be run to its end.

**About 11,200 random trials** ran on three successive builds, as the mends above went in. None lost a saved frame or confirmed one late. Four gave a short read, all after a restore without a rebuild, and each passed
when replayed after its mend. The last 2,100 ran with all those mends, and gave none. Ten had a read fail aloud around a fault of the store.

**9,000 more,** from seed 11700000000 on a56f7046, lost no saved frame and gave no short read. 24 of them froze a viewer.

About one trial in 200 of the earlier ones freezes a viewer. The five that were traced had edge and standby in one zone. New standbys now avoid their edge's zone, but one that was chosen while no other zone was up is never moved.

**With real relays and one etcd**, on three busy cores, one run each:

| Case | Result |
|---|---|
| 2 of 100 relays down | `list`, `fetch`, `verify` and `expire` succeed within 0.4 s |
| 100 idle relays with ten takes each | 0.7% of a core each, and no packet between recorders |
| 60 calls in one region of three | No replica leaves it |
| 100,000 takes put on three disks by hand | Listings fail for 43 s, and are then whole. The command takes 50 to 90 ms for a call, and 230 to 250 ms for 500 takes. A relay has 203 MiB, and 235 with 20 live calls |
