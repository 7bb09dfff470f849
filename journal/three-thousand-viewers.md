# Where the time goes with 3,000 viewers of the hall

This is the main job at the size of one machine: `scenarios/cluster/hall.toml`. Its viewers of real 8K pictures join over 8 s, all turn at once at 17 s, and lose a relay at 26 s.

**The runs.** `scripts/machines.py` ran five relays of four shards, etcd and one load driver of 18 threads on loopback, on an otherwise idle EPYC VM of 32 threads. `scripts/phases.py` made the figures.
*Before* is a322ce73 and *after* is a3c0c044, both by `make build` and each with the hall from its own encoder. They ran in turn on seeds 2001 to 2003.
All six runs were valid, admitted everybody, broke no promise and held every guard. Cells are the median run, with the worst in brackets.

**Six earlier runs were void.** That rehearsal had plain builds of a322ce73 and f6ea736e, and a driver of 13 threads. Those were 80 to 90% busy and 30 to 77 ms late at p99, although 6 to 11 cores were idle.
Their figures were near the valid ones: a322ce73 had 92.2 to 95.0% of turns in time, joins of 356 to 361 ms, and its last new standby at 2.7 to 2.9 s.

## The phases, beside their limits

Times are milliseconds from the phase's start. A relay has finished when the last of its viewers has. Of five relays, 90% are all, so the long tail is given by viewers.

| Phase | Limit | | Half of the relays | The last | Half of the viewers | 90% | The last |
|---|---|---|---|---|---|---|---|
| All join | 8,140 | Before | 8,474 | 8,503 (8,535) | 4,302 | 7,547 | 8,503 |
| | | After | 8,428 | 8,453 (8,457) | 4,302 | 7,422 | 8,453 |
| The storm's turns are sharp | 440 | Before | 1,640 | 2,134 (never) | 369 | 499 | 2,134 |
| | | After | 1,607 | 2,082 (2,268) | 358 | 478 | 2,082 |
| A relay dies: the longest gap | 33 | Before | 79 | 94 (122) | 34 | 35 | 94 |
| | | After | 86 | 134 (136) | 34 | 35 | 134 |
| Its viewers have two relays again | 210 | Before | 2,572 | 2,648 (2,673) | 1,457 | 2,225 | 2,648 |
| | | After | 846 | 874 (1,175) | 505 | 668 | 874 |

**How the limits were counted.** The longest round trip is 59 ms, and a frame lasts 33. The last viewer asks at 8 s, and needs two round trips and 20 ms for a keyframe of the base.
The storm's last head stops 440 ms after the first has started. A death need cost no frame, since the playout delay covers a round trip to the standby. A new standby takes a frame to notice and three round trips.

## Single requests

| Milliseconds | Limit | Before: median | p99 | After: median | p99 |
|---|---|---|---|---|---|
| **A join** | About 100 | 354 (355) | 549 (558) | **234** (235) | 492 (499) |
| Until it is admitted | | 110 | 206 | 109 | 205 |
| From then to its first unit | | 137 | 217 | 90 | 203 |
| From then to its first picture | | 101 | 224 | 19 | 197 |
| **A turn outside the storm** | 0 | 0 | 680 (750) | 0 | **475** (495) |
| If it was not sharp at once, as 6.3 and 3.6% were: until its last unit came | | 191 | 1,543 | 248 | 1,574 |
| **A turn of the storm** | 0 | 0 | 555 (655) | 0 | **455** (520) |
| If it was not sharp at once, as 46 and 42% were: until its last unit came | | 47 | 798 | 38 | 916 |
| The longest gap at the death | 33 | 34 | 49 (62) | 34 | 55 (56) |
| Two relays again | 150 | 1,457 | 2,490 (2,507) | **505** | 732 (1,041) |

| | Before | After |
|---|---|---|
| All turns in time, % | 94.5, 95.1, 94.9 | 97.1, 96.8, 96.7 |
| The storm's, % | 83.9, 87.7, 88.7 | 93.5, 89.7, 89.9 |
| Viewport PSNR and its 5th percentile, dB | 37.09, 29.96 | 37.33, 30.09 |
| The longest freeze, ms | 147, 131, 122 | 134, 117, 136 |

## What the machine did

These are cores, from the kernel's counters. Cells are before and after. No socket dropped a packet, and the disk was at most 6% busy.

| Seconds | Relays computing | Relays in the kernel | Their threads waiting for a core | The driver | Idle | Gbit/s |
|---|---|---|---|---|---|---|
| 1 to 8: joins | 5.2, 4.7 | 1.7, 1.7 | 0.6, 0.6 | 6.1, 6.0 | 18.6, 19.2 | 18.7, 18.9 |
| 11 to 16: calm | 8.5, 7.7 | 3.0, 3.0 | 0.8, 0.7 | 10.8, 10.7 | 8.8, 10.0 | 38.0, 38.7 |
| 17 to 18: the storm | 8.9, 7.9 | 2.7, 2.8 | 1.1, 1.1 | 10.5, 10.5 | 8.9, 9.7 | 39.3, 40.0 |
| 26 to 27: the death | 8.1, 7.9 | 2.7, 3.2 | 0.4, 0.6 | 10.8, 11.6 | 9.8, 9.0 | 36.6, 37.0 |
| 29 to 34: four relays | 8.0, 7.3 | 2.8, 2.8 | 0.5, 0.5 | 10.4, 10.4 | 10.4, 11.0 | 38.0, 38.4 |

No relay took over 2.9 of its four cores. So **the viewers waited for their links and for round trips, and not for the machine.** We infer that the last were last for the same reason, and did not trace them.
The relays finish within 0.2 s of each other at the joins. The storm's tail of 1.6 s is a few turns on every relay, since 95% of each relay's viewers were sharp by 604 ms.

## Viewers a core

| | Before | After | Ratio of the medians |
|---|---|---|---|
| 600 viewers on two relays, as in [the guide](../docs/dev/cost.md#beside-the-last-release) | 326, 354, 307 | 345, 339, 321 | 1.04 |
| These 3,000, in the calm | 256, 259, 263 | 309, 280, 275 | 1.08 |

The aim was 330 where a322ce73 had 290, which is 1.14 times as many. **That is missed.** The median is over 330, but a322ce73 had 326 on this day's machine, and the ranges of the first row overlap.
In the rehearsal a322ce73 had 340, 311 and 313, and f6ea736e, before any work on speed, 290, 315 and 291. So the gain in the first row is within the noise.
The second row's ranges do not overlap, and the relays compute a tenth less there. But the host took less time from those runs, above all from the one with 309.

**We had expected 11% from [the planner](prices-for-turns.md#the-cpu-of-planning),** which does less than half as many searches. The new build was not profiled, so where the rest went is not known. Viewers also get 1 to 2% more bits.

**The packet path was profiled again, and left alone.** In a322ce73 the kernel took 23% of a relay and the cipher 12. Outside the feed, no function of ours took over 2%, and three earlier searches had already been through it.
The limit is still the [1,450 viewers a core](../docs/dev/cost.md#the-roofline) of the cipher and the kernel. What stands in the way is that flat remainder, and a send for nearly every report.
