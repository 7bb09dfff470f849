# An independent check of the operations guide and the promises

The guide's procedures had been [checked once](check-of-the-catalogs-procedures.md), before receipts in the archive and many changes to repair. This check followed them again, reran the reproductions of old bugs,
and repeated [the outside check](outside-check.md). The checker wrote none of the code. [The list of promises](../docs/dev/promise-list.md) has each result. All builds were dev builds, and most cases ran once.

## The procedures

There were three to nine relays in three zones, three members of etcd with TLS and the files of `deploy/`, and s3s-fs or moto as a bucket. Up to 17 synthetic cameras of 0.3 Mbit/s recorded in each cluster,
and several clusters overloaded six cores together. Each of about 3,000 fetches and listings was compared with what cameras had been told before it began, and each frame with its earlier reads.
Cameras print that count every 5 s and at their end, so a live read that was short by less would have passed. They were told of about 350,000 frames.

Five more runs on quiet cores had twelve relays, 21 recorded calls and 240 viewers under `bench`. There the outside check's code judged every picture and every confirmation.

| Fault | Longest gap between pictures, ms | Longest pause in saving, ms | Saved frames lost |
|---|---|---|---|
| Three restarts, two new disks, a removal and an addition | 127 | 645 | 0 |
| A zone and its member of etcd die and return, and 15 s later another dies | 127 | 969 | 0 |
| The same, and the second answers no packet | 127 | 832 | 0 |
| The region of a tour's ingest dies | 1,304 | 1,144 | 0 |
| It is cut off for 10 s | 1,346 | 358 | 0 |

### What broke

| What was seen | Cause | Now |
|---|---|---|
| After `etcdctl snapshot restore`, `status` went on calling 109 frames lost, although the archive gave them all | The snapshot had the record of a take that relays had since archived and forgotten. The archive's manifests were entered only for takes without a record | They are merged into old records too. Both scripts that showed it pass |
| Of 60 cameras that dialled one region together, 45, 33, 4 and 2 had copies in another, in four runs | A starting camera dialled further candidates every 40 ms, soon reached the far ones, and kept whichever answered first | It keeps to its region at first. None left it in three runs |
| An object was cut short 1 s after one holder had read it back. The other two dropped their copies on its receipt, and the frames were gone. Reads failed aloud | A receipt counts for 20 s, by design. The guide had promised repair while any relay had the frames | The guide was corrected. The same damage a little later always lost as much |
| With every disk full, new cameras were admitted, against P83. They warned, and spooled | Admission looks at neither disk nor memory | Open |
| Relays with an archive logged about 60 frames as damaged, in two runs. Reads were whole | Probably a read of frames that had just been dropped. The metric does not count those | Open |

Three alarms were false. Four of 450 takes were missing from a list, but on overloaded cores such short calls end before their first frame: a second run matched every camera's count.
One damaged object cost a whole take of 9 s, since still footage has one keyframe in 17 s. And a bucket lacked some frames at the end of one run, because the script had spoiled each repair too.
The relays had kept those frames, and said so.

### What held

No fetch that succeeded was short or altered, and no deleted take came back. The only short listing was that of a lone relay with an empty disk and an empty etcd, which warned of it, as the guide says.

- **Relays and disks:** rolling restarts, removals, additions, a lost relay, and new, copied, swapped and restored disks; imports of a folder and of logs; new keys and certificates.
- **Zones:** one lost after another, with their disks, also while the first had returned with only one relay of three. Whenever `status` said "safe" in that run, each finished take was on three disks in at least two zones.
- **etcd:** down, without quorum, paused, cut off from one to five relays of six, full, lost, restored, and put back from a copy of its files, with and without `catalog rebuild`. The local catalog was killed, paused, removed and split.
- **Upgrades** from 06bdbae: with etcd, with an archive, with a static list, from a static list to etcd, and of `serve`. The stored samples of 8a60bcb, caaae12 and 06bdbae read back whole.
- **Deletion and expiry** with holders down, restored or removed.
- **The archive:** its pause and death, objects that were spoiled or removed before their read-back, a camera that returned to a retired take, and a move to another bucket.
- **The spool:** 86 s without any relay or etcd, in which two publishers were killed.

| At scale | Result |
|---|---|
| A zone dies after another's outage, with 200 calls on twelve relays | No saved frame lacked a copy elsewhere |
| Two of 100 relays are down | `list`, `fetch`, `verify` and `expire` each took about 0.1 s |
| 45 idle relays with 446 takes | Each used 1.1% of a core, and their recorders sent each other nothing |
| 45 relays with 3,800 takes each restart | They settled in 24 s. A listing of all then failed aloud, while a second cluster overloaded the same cores |
| Three relays with 100,000 takes | Each used at most 245 MiB. Fetching one call took 0.12 s, and listing all took 18 s, or 45 ms for each page of 250 |
| A tour of 2,000 in three regions | About 10 Mbit/s left its region, which by its bitrates is two copies. The script says 25, since it supposes that every edge pulls from the ingest |

The package, the systemd unit, the container, real disks and real distances were not tried, nor was a machine rolled back with its memory.

## The reproductions

Of the 137 scripts that first showed earlier bugs, 122 no longer do. Those that speak the protocol were given its new version. None of the other 15 showed a fault of the product.

| Scripts | Why they did not pass | With a copy that was adapted |
|---|---|---|
| archive-3, -9, -11, -16, -17, -19 | A local folder is no longer relied on without a flag, and a setting and a path have new names | They pass |
| access-9, -12, -17; recording-9 | Messages and the names of logs have changed, and a waiting viewer now has a ticket | They pass |
| recording-10 | It expects a listing while etcd is down, which an amendment gave up | It passes |
| player-13 | The microphone now goes off when a call ends | It passes with a camera that is killed |
| access-1, recording-2 | They count any failed fetch as the bug. Nothing was altered: where two cameras have used one number, `fetch` asks which to read | Not tried |
| ingest-22 | The ingest did not narrow its second call | Three other settings did not set the case up either, so it is unchecked |

## The outside check

Commit e6f92b4f, which has the two fixes above, ran the new seed 43647723 once, on 24 cores that it shared with `make test`. **All 26 promises that the check covers held in all 19 runs, and none was void:**
5.0 million pictures, 95,466 saved frames and 725 checks of reads. It caught all 53 doctored records.

One seed clears none of the [known issues](../docs/known-issues.md), most of which show in few runs, so the list still counts their promises as broken. The procedures and the reproductions
ran on builds from shortly before, and only those that had found the two mended faults were repeated after the fixes.
