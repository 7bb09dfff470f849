# The cost of a recorded call

## The problem

Before its first viewer, a recorded call at 60 Mbit/s took 174 ms of CPU a second, so calls were half of a fleet's relay CPU. One recorder thread was 80% busy at 90 calls.
The aims were 0.55 of 06bdbae's CPU on `recorded`, and 200 calls on a relay. **Both were missed.**

## What was changed

The profiles are of 12 or 22 calls on three relays of one shard, on eight cores of a busy VM. Each figure is of one run, in ms of CPU for a second of one call.
The changes were built together, so a gain by itself is that of its thread or its functions in the profile, and not of a run of its own.

| Change | Why | Before | After |
|---|---|---|---|
| Direct writes, and all writes before any sync | On ext4, pages and journal commits were half of all CPU | 135 outside shards and recorders | 14 |
| A sync every 160 ms when busy, statuses only with syncs, a wake-up every 4 ms, units in batches, and the next row | A sync and its reports cost as much for one frame as for five | 48 in recorders | 30 |
| A stream's messages joined into chunks of 128 KiB | quinn walks all unacknowledged chunks for each packet, and each unit made two | 1.9% of the profile | 0.2% |
| The cache writes a new place without reading it, and prefetches the next tile's | Over half of `insert` waited for that read | 2.9% | 1.6% |
| Ancestors in vectors, with their sizes inline | Pruning read every unit's header | Not told apart | |
| A worker thread for each four shards | Packets are about 70% of a recorder's work | Not measured below saturation | |

## What it came to

On those eight cores, 12 calls on ext4 took 0.43 of 06bdbae's CPU. **That figure misled.** This VM gives free pages back to its host, so each new page of the page cache
is a fault in the host, and 06bdbae paid for that. On an idle 32-core VM that keeps its memory, three alternating runs gave 0.73 on ext4, and 0.98 for 90 calls on a RAM disk
([the table](../docs/dev/cost.md#recording)).

| Cores, on that machine | Shards | Recorders | The rest, mostly writing |
|---|---|---|---|
| 24 calls on ext4, 06bdbae | 1.54 to 1.74 | 0.76 to 0.81 | About 0.7 |
| Now | 1.47 to 1.61 | 0.56 to 0.63 | About 0.2 |
| 90 calls on a RAM disk, 06bdbae | 6.8 to 7.3 | 2.6 to 2.8 | About 1.9 |
| Now | 6.9 to 7.3 | 2.3 to 2.8 | About 2 |

The shards alone take 0.6 of what 06bdbae took in all, so no change to recording can reach 0.55. A third of their time is in the kernel, mostly to receive each camera's 8,000 packets a second
one by one. The rest is flat: no function has 4%. A RAM disk has no direct writes, and its pages cost what they did.

With 200 calls of one viewer and six shards for each relay, the machine was overloaded and all three runs were void. Each recorder's two threads were then about 60% busy.

## Choices

- **Syncs are spaced, and not the tick.** A tick of 160 ms was the first idea. But a tick orders only 100 ms' worth of replicas, so third replicas could have fallen behind, which would have looked like a gain.
  Every run above checked that three copies were being written. For the same reason a peer's window doubled: syncs acknowledge replicas, and 32 MiB would have carried 17 calls (calculated).
- **Far cameras still make their second.** In the simulator, 12 cameras with an RTT of 150 ms had every frame saved within 1 s, also with commits every 214 ms, as among 150 relays.
- **No direct writes with an archive.** Every holder reads each frame again to compare it, which would then come from the disk and fill the page cache after all. That was reasoned, and not measured.
- **No preallocation.** It would save about 2 ms (calculated), and a start would have to search up to 32 MiB of zeros for each live take.
- **Workers, and not a sharded recorder.** A relay has one disk, one progress key and one egress claim, which shards would have to share. Workers leave the state machine as it is.
  Their first form trusted a stranger as soon as its first message had left the connection open, which it always had. So a worker now pauses reading until the recorder has judged that message.
- **Replicas stay on quinn's stream.** After the chunks, quinn's own code is about 1% of the profile, so a trunk could gain little.
- **No arena for units.** It might save 3% (estimated), but a camera could then keep a whole chunk in memory with one byte.

## A second search

These profiles are of 6 to 14 calls on four cores of a busy VM, whose driver ran late.

| Tried | Gain | Kept |
|---|---|---|
| aws-lc for packets over 1,500 bytes, opened without a copy | 522 ns for 8,900 bytes in a loop, where ring takes 1,110; with the core's other thread busy, 810 to 930 for 1,600. About 2% of a call, estimated from the profile | Yes |
| mimalloc keeping its full pages | 2% in one run, with no change in the allocator's share of the profile | No |

What is left on ext4: the kernel has 32%, the allocator 9%, copies 7 to 8%, the cipher 7 to 8% and the two caches 4%. The allocator's time is nearly all the first touch of a unit's memory, which is a second old when it is used again.
Only fewer packets from the camera, or fewer replicas, would halve the whole.

## A third search

Two variants ran at once on a busy VM, with five to seven calls each on ext4. Every run was void for a late driver, so these are rough.

| Tried | Gain | Kept |
|---|---|---|
| Prefetching units before the recorder reads or copies them, and no clone of the call's name for each of a camera's packets | Those lines were about 3% of the profile. One pair of runs could not show a gain | Yes |
| jemalloc, which does not touch a block to hand it out | The allocator's share fell by a quarter, but the misses moved to the copies, and the whole took 12% more | No |
| A loaded recorder waking every 8 ms, not 4 (8a79e4d5) | 3% in a first pair with 12 ms, and none in nine more runs | No: it also needs twice the socket buffer |
