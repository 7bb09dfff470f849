# Relays as a write-ahead log, and an archive behind them

At the target's size each relay is a holder of 90 calls. Its disk gained 2.7 TB an hour for good, and when it died the others had to copy all of that.
Operators already have a store that is built for this.

## The design

| Question | Options | Chosen, and why |
|---|---|---|
| Who uploads | One elected holder; all of them; **each in turn** | An election needs agreement, which relays never have. All three would triple the traffic. A holder waits 5 s for each that ranks before it, and a wrong guess only writes an object twice |
| What names an object | A counter; a hash; **its frames** | With stretches that begin at the same frames everywhere, two uploaders write the same name and bytes, and a listing alone says what is there. No index has to be kept right, so no conditional write is needed |
| How holders learn what they may drop | Each asks the store; **the manifest** | The manifest already merges in any order and reaches every holder. It gained one set that only grows |
| How a disk gets room back | Punching holes; **segment files** | Holes are not portable, and recovery would search through them. Files of 32 MiB are removed whole |
| Who reads the store | The command; **a relay** | A reader then needs only its token. `--archive` reads it directly, for when no relay is left |
| Deleting beside uploading | A lock; **write, then look** | The deleter puts its tombstone and then lists. The uploader puts its object and then looks for the tombstone. One of them sees the other |
| The third replica | Only while the archive is behind; **always** | A stretch reaches the archive 4 to 5 s after its first frame, and a third relay in a third of a second. Without it, two failures within those seconds would lose frames that they now do not |

Two of these choices were later revised: holders [look for themselves](bugs/archive-folder-not-shared.md) before they drop, and [writes have a condition](bugs/archive-objects-overwritten.md).

## What went wrong

- **Frames went to and fro for ever.** After a take closed, a home dropped its last frames, and the other home and the camera both saw a hole where the chains had been and filled it.
  No frame was at risk, so no trial failed. A test that asks for empty disks found it.
- **A slow holder kept its turn.** The others' wait began anew whenever the oldest missing frame changed. A second home that was itself being fed at a trickle uploaded
  a few frames at a time, and in trial 9000000058 the archive was still behind after a minute. The wait now belongs to the stretch.

The trials' own check (`dropped_early`) looks into the store at each drop, because `saved_lost` alone would excuse a frame whose holders later fail.
Half the trials then wipe every relay, unknown to the judge. A store that confirms without keeping is caught by both.

`scripts/soak_archive.py` recorded 20 minutes at 12 Mbit/s into Garage, with one of three relays lost for good halfway. No disk held more than 44 MB
in any minute, of 1.8 GB recorded, and the archive alone then gave back all 36,000 frames. A later run into `s3s-fs`, with one relay down for a minute, gave the same figures.

## The cost of recording

`perf` of 20 recorded calls, on an overloaded machine, showed half of the recorder's thread in page faults and a quarter in `memmove`: each piece of a third replica was copied into
a message, then into a buffer that was freed whenever it emptied, then into QUIC. Before that it had been read back from the disk and checksummed twice.

| Was | Is |
|---|---|
| Three copies on the way into QUIC | QUIC is handed the unit's own bytes |
| Third replicas read from the disk | The last 750 ms of frames stay in memory, where the shard's cache has them anyway |
| A copy, a `statvfs` and a write for each frame | One vectored write for each take and sync |
| One thread writes and syncs every take in turn | Up to eight, side by side |

We considered several recorders in a relay, each with a share of the calls. That needs a port for each, the same number on every relay, and one egress divided among
queues that cannot see each other's rescues. We moved the bytes off the one thread instead. It still seals and opens the packets of third replicas.

That was not enough: five recorded calls still took 2.6 times the CPU of the same unrecorded, in a development build on a busy machine. The recorder's profile was flat, and most of it was paid for each packet. So:

| Was | Is |
|---|---|
| quinn handled each packet of a stream | Packets that arrive together reach it as one (c15247d) |
| Replicas went in packets of 1,500 bytes | Relays probe for jumbo frames between each other (f4a5b5e) |
| A record's checksum read its units again | It is combined from theirs, which were checked on arrival (baa47a2) |

Only jumbo frames were measured alone: they save 8%. With all, `recorded.toml` holds the `saving` guard, where it had saved 0 to 43% in time. **It still misses the aim of twice the CPU**; [cost.md](../docs/dev/cost.md#recording) has the runs.
Of 6.3 cores that recording adds, 4.5 would be allowed. Second replicas take 2.1, the recorders' threads 2.4, and writing 1.8.

- Writing is the kernel's allocating and clearing of pages for the RAM disk. Mounted with `huge=within_size`, the whole took 160 to 165 s of CPU in place of 172 to 179, against 72 unrecorded: 2.25 times.
- We had expected third replicas to cost half as much on the shards' trunks. But second replicas travel that way, and cost nearly as much. Not built.
- Handing quinn's buffers to the recorder without a copy would save 3% at most, by the profile, and would let a small unit pin a large buffer. Not built.
- What is left is to send less: `--copies 2`, at the price in the table above.

One run, the first after the VM had started, collapsed: 2% saved in time, 818 violations, and void, while the host kept 110 s of CPU from the VM. The two after it, on the same binary, saved in time
but failed `sharp`. Since then the RAM disk has been filled once before measuring, and egress has become one token bucket; we did not separate the two.
