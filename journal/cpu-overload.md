# More viewers and calls than the cores carry

## The problem

Admission counted egress. It knew CPU as one flag, which a relay raised once it had shed nearly all tiles. A crowd was let in before any load showed, no CPU was kept for a failure,
and a camera's second try overrode a refusal.

All runs here have three real relays of one shard each, etcd, TLS, and 50 Gbit/s of `egress-mbps`. Each relay has one EPYC core, or all three share one. Calls are light: two tiles and 0.3 Mbit/s.
Sixty viewers are watching when more come: 480 recorded calls of four in 12 s (*calls*), or 5,000 viewers of a tour in 15 s (*ramp*) or 2 s (*flash*). In *ramp-kill* a relay dies at the top.
Except for 06bdbae, they are dev builds. Other work on the machine changed a core's speed by up to a half from run to run.

| Before | Cores | Offered | Freezes over 500 ms | Longest |
|---|---|---|---|---|
| 06bdbae | Shared | Flash of 4,000 | 2,015 among 1,589 | 21.7 s |
| 06bdbae | Shared | 240 calls (void) | 995 among 301; nothing saved in time | 18.8 s |
| With the catalog | Shared | 60 calls | 2,474 among 289; nothing saved in time | 10.7 s |
| With the catalog | Own | Ramp of 4,500 (void) | 12,717 | 5.3 s |

## What the cores carry

| Until the cores are full | Own cores | One shared |
|---|---|---|
| Viewers, each with a standby | About 4,200, and so 2,800 with a relay lost | 1,260 to 1,400 |
| Recorded calls of four | 147 | About 35 |

- Cost is far from proportional. 20 viewers took 6% of a core, 800 took 63%, and 1,400 took 99%: about 0.065% each, and up to 12% for waking.
- A light recorded call took 0.2% of each shard, and 0.33% of each recorder and its disk threads. Admission saw none of the latter.
- A connection costs about 0.5 ms, and a newcomer needs three.
- The shard's busy time misleads on a shared core. It read 34% when the core was 95% full, since it misses the wait between waking and running. Running and waiting together, from `schedstat`, read 73%.

## The design

**CPU is a second capacity** (`crates/relay/src/cpu.rs`). Each kind of work has a nominal cost. The nominal cost of all that is done, over the share of time that the threads are runnable, is the relay's speed.
Only work that cannot be shed counts against it, with promised assignments and new cameras counted before they show. The recorder has its own estimate.

**Handshakes get the time that is left** (`crates/transport/src/transport/accept_queue.rs`). First packets wait, undecrypted, until a tick's media is done, and then get 1 ms, the newest first.
Ticks lengthen as the core fills, so no rate has to be learned. Other relays' handshakes do not wait. The limit of 1,400 a second remains only to share them fairly among addresses.

A thread that has read 32 batches in one tick drops reports older than 50 ms, so that the kernel need not drop new ones. What that gains by itself was not measured.

## Each step

Single runs. Those marked void had a driver that ran late.

| Step | Result |
|---|---|
| The account and the queue | Calls, own cores: no freeze (void). Flash, shared: 2,603 freezes, and the driver itself 8 s late. Each unanswered newcomer dialled again every 150 ms, 200 times |
| Newcomers back off once each address has been tried | Flash, shared: no freeze among 714 (void). But those refused came back every 5 to 10 s and kept the core full, and a quarter had no standby after 20 s |
| Returns are spaced, 40 a second for each shard. Calls that wait for a camera count as work that can be shed | **Worse:** 112 freezes on own cores and 334 on one (void, with builds on the same cores). Nothing shed those calls before the relay was full, and they made it look fast. Each has links to the other relays |
| Waiting calls get only the room that is left for calls | Own cores: no freeze, and the first calls saved in time. Shared: 31 calls admitted, and the first viewers stalled for 7.9 s a minute (void) |
| The cost of waking counts within the reserve, not beside it. The speed rises slowly, and never on the strength of handshakes | Shared: 22 calls, and 54 ms a minute. In a scripted flash, cheap handshakes had made slow cores seem fast, and all 1,290 got in where 800 fit |
| Viewers of a refused camera are refused | Two of the simulator's trials had left them without any answer |
| A camera with only a backlog counts against the recorder | When the calls ended, 50 waiting cameras had come in at once |

Not built, for what the first measurements showed: a threshold on busy time, which misses a shared core and would refuse for tiles that can be shed; and one learned cost for each viewer,
which from 20 viewers would put a core at 330.

## Results

| Cores | Case | Viewers admitted, by run | Freezes over 500 ms | Longest gap, ms |
|---|---|---|---|---|
| Own | Calls | 319; 332; 314 | 0 | 127 |
| Own | Flash | 2,026; 1,699 | 0 | 127 |
| Own | Ramp | 1,859; 1,789 | 0 | 127 |
| Own | Ramp-kill | 1,530; 1,893 | 0 | 127 |
| Shared | Calls | 125; 114; 107; 102; 104 | 0 | 133 |
| Shared | Flash | 844; 838; 1,088 | 0 | 127 |
| Shared | Ramp | 1,049; 795; 1,045 | 0 | 127 |
| Shared | Ramp-kill | 794; 900 | 0 | 127 |

The first runs were made before the last step. In *calls*, own cores took 71 to 87 calls or so, and the shared core 19 to 32. The first three calls had every frame saved within 1 s.
The admitted viewers are 55 to 75% of what two relays carry with nothing to spare.

## Admitting a flash by the room that there is

The first design refused with room: of a flash of 4,900 on own cores, 1,351 were in 4 s after it ended, and 2,216 twenty seconds later. Twelve relays on eight shared threads refused 667 of 1,140 viewers, who all got in later.
Handshakes take whatever time is left, so a thread in a rush always looked full, and its core slow. Each row is one run of a dev build, and includes those above it unless it says otherwise.

| Step | Own cores: in after 4 s; after 20 s | One shared core: admitted | Twelve relays: refused |
|---|---|---|---|
| Before | 1,351; 2,216 | About 1,100 (void) | 642 (void) |
| Time spent on accepting does not count as load | 2,150; 2,603 | **1,752,** of whom 550 had no standby after 20 s | 667 |
| An assignment counts for 10 s in a rush, not 1.5 s. The speed does not fall in a rush | 2,009; 2,486 | **1,610** | 0 at the six that were read |
| It falls, but to no less than 0.7 of what it was, until the thread is 78% full | Not run | 1,239, all with a standby | 0 |

The low estimate had hidden a second fault. Assigned viewers queue behind the crowd for seconds, and were forgotten meanwhile, so their room was given away twice.
The estimate from before a rush is wrong the other way on a shared core: each idle relay takes the whole core for its own. The 0.7 was chosen from these two cases, and checked on no third.
With the floor, a test's slow cores took 95 cameras where 65 fit, so cameras still go by the estimate without it.

The simulator now charges for work (`crates/lab/src/sim/core.rs`). Its costs are those above, divided by estimate among reports, bursts and wake-ups. There, three relays at a quarter of the speed admit 811 of a flash of 8,000, and nobody's gap exceeds 127 ms.

## Refusing with room

With 90 recorded calls at 60 Mbit/s on three relays of four shards, a third to two thirds of the viewing was served. Four causes were found, the first two by calculation.

- A recorder kept a third of its thread for a failure. Where each relay holds every take, a failure brings it nothing.
- Its nominal cost for a byte was too high, and cameras that began together were refused before any measurement could say so. A camera now waits while the estimate of the speed is still rising.
- With those mended, the shards were 56 to 59% busy, against a limit of 60%, and 97 and 249 of 360 viewers got in. So a call's first viewers may now use the reserve, while they cost under a quarter of its camera. That scenario was not run again.
- An assignment was taken to be used when a relay's viewers grew. Where as many left as came, 1,318 of 3,360 were refused by shards that were 37% busy. Relays now count arrivals, and 117 were refused (void).

## Random trials

Seeds from 15000000000 offer up to three times what the cores carry, in viewers or in calls, and lose a relay or a zone 2 s later. Of the first 24, no tour froze, and one left viewers unanswered.
Three of the eight floods of cameras froze one to five viewers. Two more count the cameras that were refused as unsaved.

## Learning from the rush itself

That family's core speeds had been widened from 0.2–0.3 to 0.2–0.8 after 14 of 36 trials failed. The slow range is back, and the wide one begins at seed 15500000000.

A nearly idle thread says little of its speed. Real relays read 0.5 to 1.0 before a flash and 1.05 to 1.3 after it, and simulated ones 0.8 to 1.0 where 0.4 was right. The floor of 0.7 kept that guess all through the rush.
Three things changed.

- A handshake counts for the 150 µs that follow its acceptance, since the time for accepting is not in the load. At 500 µs any core seemed fast enough.
- The floor is gone. In a rush the speed is capped by the thread's busy time, without its wait for a core, and rises at once to what the other work proves.
- The room that a relay is assured of for cameras counts their bytes. A slow core had taken about twice the cameras that it carried.

Letting handshakes raise the speed too gave more of a shared core's room away at once (859 of 1,002), but let 960 into a test's cluster that carries 800.

| Failed trials | Seeds | Before | After, with [prompt refusals](joins.md#refusing-at-once-and-only-those-beyond-the-room) |
|---|---|---|---|
| Slow cores | 24 from 15000000000, used for tuning | 7: five froze, and four left viewers unanswered | 3, a step before the last |
| Slow cores | 72 fresh, from 15000200000 | Not run | 3, with 1, 1 and 396 freezes |
| Up to 0.8 | 24 fresh, from 15500200000 | Not run | 1, with 121 |

None leaves a viewer unanswered. A camera that is refused no longer counts as unsaved in these trials. In the large failures that were traced, a crowd waits for its camera and is then admitted all at once.
Tiles take the time that its remaining handshakes need, so some viewers have no standby, or still no picture, when a relay fails 2 s later. Halving a busy shard's budget for tiles in each tick with five handshakes did not help: trials 15000000013, 15000000034 and 15000100016 had 14, 11 and 2 freezes, for 16, 10 and 3.

On an idle EPYC VM, at a098b930 without a profile, nobody froze:

| Cores | Case | Viewers admitted, by run | Of a flash, at once | Longest gap, ms |
|---|---|---|---|---|
| Own | Calls | 480; 528; 527 | | 127 |
| Own | Flash | 2,861; 2,980; 2,991 | 2,102; 2,245; 2,124 | 127 |
| Own | Ramp | 2,946; 2,976; 3,199 | | 127 |
| Own | Ramp-kill | 2,711; 3,001; 2,968 | | 328 |
| Shared | Calls | 160; 108; 88 | | 152 |
| Shared | Flash | 1,218; 1,247; 1,284 | 516; 739; 527 | 127 |
| Shared | Ramp-kill | 1,123; 1,272; 1,176 | | 127 |

The first three calls had at least 99.9% of their frames saved within 1 s. One void run of ramp-kill at 06bdbae had 9,066 freezes.
Single runs of a dev build of 13364c3e, on a busy machine, admitted 1,956 of 3,278 at once on own cores, and 1,029 of 1,449 on a shared one, with 1,487 freezes. So a shared core now gives less away at once.

## What remains

- The last of a flash wait up to 2 s for their answer. That was measured only in the simulator.
- A rush makes a core seem slow. A quarter of the room, or half on a shared core, is given away only as those who were refused come back.
- New cameras' handshakes go before newcomers', so in a flood of cameras most viewers are refused the first time.
- Reading the recordings back failed on the shared core. [That is traced and mended](bugs/a-read-gave-up-on-slow-relays.md).
