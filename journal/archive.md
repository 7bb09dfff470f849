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

## What went wrong

- **Frames went to and fro for ever.** After a take closed, a home dropped its last frames, and the other home and the camera both saw a hole where the chains had been and filled it.
  No frame was at risk, so no trial failed. A test that asks for empty disks found it.
- **A slow holder kept its turn.** The others' wait began anew whenever the oldest missing frame changed. A second home that was itself being fed at a trickle uploaded
  a few frames at a time, and in trial 9000000058 the archive was still behind after a minute. The wait now belongs to the stretch.

The trials' own check (`dropped_early`) looks into the store at each drop, because `saved_lost` alone would excuse a frame whose holders later fail.
Half the trials then wipe every relay, unknown to the judge. A store that confirms without keeping is caught by both.

`scripts/soak_archive.py` recorded 20 minutes at 12 Mbit/s into Garage, with one of three relays lost for good halfway. No disk held more than 44 MB
in any minute, of 1.8 GB recorded, and the archive alone then gave back all 36,000 frames.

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

**This is not shown to be enough.** We could only measure a development build, on a machine with a load of 100 to 240 on its 32 cores, where every run was void. There, five recorded calls took
2.6 times the CPU of the same unrecorded, hardly less than before, and the recorder's thread alone about as much as all shards had without it. Its profile is now flat: the cost is quinn's for each packet
of a stream. To halve it, third replicas should travel on the shards' trunks, as second ones do, or be left out (`--copies 2`) while the archive keeps up.
