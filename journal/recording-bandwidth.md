# Recording against live video: whose bytes go first

Live figures are from `panorelay sim`. Times of real processes are from `scripts/time_recording.py`, on a 32-core Xeon VM
at 2.3 GHz with Linux and one virtual disk for all relays, while other work kept its cores busy.

## Repair and egress

The rule chosen here later proved too gentle: see [recording-losses.md](recording-losses.md).

**Problem.** Failures ten seconds apart count as one, so everything that a dead relay held must be copied within that.
A minute of one call is 460 MB. The survivor is also serving viewers.

| Rule | Result |
|---|---|
| Repair uses only egress that viewers leave | On a full relay it all but stops. Two wipes 10 s apart lost 547 saved frames (`crates/lab/tests/recording.rs`, with the claim switched off) |
| It claims what finishing in 5 s needs, off the top of the relay's limit | Nothing lost. But the relay then stopped sending whole levels to other relays: 79.4% of turns sharp in time, against 85.0% unrecorded, and the `sharp` guard failed |
| **It claims what finishing in 6.5 s needs, out of viewers' tiles alone** | Nothing lost; 83.8%, and every guard holds |

The last two rows are 40 viewers with `snap` heads on four relays of 1 Gbit/s, with the ingest wiped at 45 s and the next
at 55 s. The first rule was the obvious reading of "do not harm live video". But saved frames are a promise and tiles are
the first thing to be sacrificed. The claim is at most 70% of what bases and trunks leave, and lapses after 15 s, so that
copying a whole archive does not blur calls for hours.

## Repair's speed

A window of unconfirmed bytes for each partner bounds how long a live frame's sync waits behind copies on the new
holder's disk. After 120 s at a nominal 60 Mbit/s, a kill is noticed in 1.5 s, and (one run each):

| Window | Recording | From the kill until all has two copies | Copying |
|---|---|---|---|
| 16 MiB | 903 MB | 6.7 s | 1.4 Gbit/s |
| **32 MiB** | 1,018 MB | 5.6 s | 2.0 Gbit/s |

So ten seconds cover about 2 GB for each pair of survivor and new holder. Fetching the larger recording took 3.7 s, and
verifying both copies 8.2 s.

## A thin uplink

**Problem.** Every track together is 93 Mbit/s, and the recorded ones 61. At first the recording caught up only in what
live tracks left. On an uplink of 85 Mbit/s that is never: 246 of 2,400 frames were saved. Meanwhile unwatched tiles
queued for 1.5 s and arrived too late for anyone.

So once the recording is 3 s behind and live units are queueing, tiles that are neither watched nor recorded are held
back, the middle level first. A tile that someone turns to is opened with its chain. The guess was that viewers would pay
for this. They gained, because the queue went (`snap` heads; the run at 100 Mbit/s loses its ingest once):

| Uplink, Mbit/s | Frames saved, before and after | Turns sharp in time, before and after |
|---|---|---|
| 100 | not counted; 900 of 900 | 53%, 70% |
| 85 | 246 of 2,400; all | 22%, 38% |
| 72 | not counted; 336 of 2,400 | 22%, 31% |

At 72 the recorded and the watched tracks do not fit together, and watched tiles rightly go first. Recording a lower level
there would help, but a recording whose level changes is another format, and was not built.

When the camera must give frames up, it drops the older half at once. Dropping the oldest frame each time would send only
frames about to be dropped, and leave no chain whole.
