# Where the time went, before homes deferred requests

This is the record of an earlier run. [Where the time goes](where-the-time-goes.md) has the latest.

This is the main job at the largest size that we could run: [one call of 100,000](an-event-of-100000.md#a-home-that-is-swamped) that joins at 5,000 a second, turns at once, loses its ingest and then a zone, and runs for a minute more.
Its viewers are light, with synthetic pictures at a hundredth of the usual bitrate. [Where a turn's time goes](where-a-turns-time-goes.md) has the stages of one turn on real pictures.

**The run is void,** as were all runs of this scenario with over 300 viewers on these machines. Their hosts took cores away from the load drivers, which were 656 ms late at p99.
So the tables have only the 67,755 viewers of the 126 drivers that were at most 10 ms late. The relays carried all 100,000. That shows where time goes, and proves no promise.

## The questions for many machines

One machine of 32 cores carries at most 20,000 light viewers, and all its relays share their cores. So these needed more:

| Question | Answer |
|---|---|
| Do relays with their own cores, about 80% busy, come back within 10 s from a zone's loss? | [Yes](recovery.md#with-cores-of-their-own) |
| How large must a machine be for its driver to be on time? | Size does not decide it. Of 8-core machines, about one in ten was [late anyway](#why-the-last-were-last) |
| Does one call of 100,000 outlast its ingest and a zone, and where does its time go? | It collapsed at first, and now outlasts both, with some freezes. The tables follow |
| Are the frames of [3,000 recorded calls](many-calls.md) saved within a second, once a zone with etcd's leader has lost power? | Not known. We set the one attempt's start too early, so it never began |

## The run

`scenarios/cluster/event.toml` with `relays = 270`, `threads = 2` and seed 913 ran once by `scripts/machines.py`, on a plain release build. It had today's defaults, two of them by `--set`, and lacked the latest changes to the links' control. `scripts/phases.py DIR --late-ms 10` made the figures.
Each relay had a virtual machine of four cores, and all drivers but the first one of three. No more than 500 machines were to be had. Their speeds differ by up to a factor of two, and their network is a tunnel in software with one thread on each.

## The phases, beside their limits

Times are milliseconds from the phase's start. A relay has finished when the last of its viewers has. The *long tail* is the time from 90% of the relays to the last.

| Phase | Limit | Half of the relays | 90% | The last | Long tail | Drivers: half, 90%, last |
|---|---|---|---|---|---|---|
| All join | 20,140 | 20,327 | 20,495 | 20,714 | 219 | 20,460; 20,633; 20,714 |
| The storm's turns are sharp, for 95% of each machine's viewers | 454 | 590 | 631 | Never | | 619; 656; 1,574 |
| The ingest dies: the longest gap between pictures | 67 | 135 | 200 | 351 | 151 | 169; 229; 351 |
| Its viewers have two relays again | 244 | 2,367 | 2,689 | 2,921 | 232 | 2,432; 2,712; 2,921 |
| A zone dies: the longest gap | 126 | 297 | 466 | 831 | 365 | 583; 715; 831 |
| Its viewers have two relays again | 244 | 2,508 | 3,286 | 4,351 | 1,065 | 3,399; 3,889; 4,351 |

Of the storm's turns 0.2% were not sharp within 2 s, which counts as never. Over a tenth of the relays had such a turn, so that row goes by 95% of the viewers. By all of them, half of the relays had finished at 877 ms.

**How the limits were counted.** The longest round trip is 59 ms, a frame lasts 67 ms, and a link carries about 0.35 Mbit/s.

- *Joins:* the last viewer asks at 20 s. It needs one round trip for the handshake, one for its request and the answer, and 20 ms for a keyframe of the base.
- *The storm:* the last head stops 454 ms after the first, and a relay that foresaw every turn would be done then. One that foresaw none would need about 225 ms more: a round trip of 39 ms, and six tiles' keyframes of 1.35 kB.
- *The ingest's death* need cost no frame, since the base comes by two paths. *A zone's* costs its viewers a frame in which to notice, and a round trip to their standbys.
- *Two relays again:* a frame to notice, and three round trips to ask, shake hands and be welcomed. The 67,000 handshakes take 0.19 s of the 358 surviving shards, at 1 ms each, and can run meanwhile.
- *CPU:* with all viewers watching, the relays took 131 cores for 8.7 million packets a second. The kernel's part of that is 43, which is the least while each packet passes a socket. The tunnels took 126 more.

## Single requests

The last column is the same scenario with 300 viewers on nine relays of eight cores. That run was valid, and held every guard.

| Milliseconds | Limit, at the median round trip | Typical (median) | Slowest 1% (p99) | With 300 viewers |
|---|---|---|---|---|
| **A join** | 98 | **492** | **763** | 491; 680 |
| Until it is admitted | | 177 | 360 | 181; 245 |
| From then to its first unit | | 255 | 377 | 258; 352 |
| From then to its first picture | | 51 | 227 | 49; 198 |
| **A turn outside the storm** | 0 | **0** | **Never** | 0; never |
| If it was not sharp at once, as 13% were: until its last unit came | | 330 | 1,867 | 301; 1,897 |
| From then until that was shown | | 28 | 119 | 28; 118 |
| **A turn of the storm** | 0 to 225 | **97** | **576** | 127; never |
| If it was not sharp at once, as 78% were: until its last unit came | | 102 | 547 | 115; 1,205 |
| From then until that was shown | | 27 | 69 | 31; 82 |
| The longest gap at the zone's death | 106 | 150 | 386 | 69; 147 |
| Two relays again after it | 184 | 1,681 | 2,896 | 1,618; 2,685 |

Of all these viewers' turns 88.1% were in time, and of all 100,000 viewers' 85.0%, against 93.4% with 300 (95.1% simulated). The aim was three points. From 8 s after the zone's death it was 93.0%.

## What the machines did, up to the 90%

These are the median machine's shares of its cores, in percent, from the kernel's counters for each second. *Sending* is the program's own time in the kernel. *Other* is what remains: mostly interrupts and the kernel's network stack.

| Phase | Computing | Sending | The tunnel | Other | Stolen by the host | Idle | Disk busy | Threads waiting for a core | Mbit/s out |
|---|---|---|---|---|---|---|---|---|---|
| Relays: joins | 6 | 3 | 8 | 17 | 4 | 62 | 0 | 0.06 | 63 |
| The storm | 9 | 4 | 12 | 23 | 4 | 48 | 0 | 0.11 | 120 |
| The ingest's death | 8 | 4 | 12 | 23 | 4 | 50 | 0 | 0.09 | 115 |
| The zone's, until two relays again | 13 | 6 | 14 | 26 | 4 | 38 | 0 | 0.29 | 125 |
| Drivers: joins | 7 | 4 | 12 | 21 | 4 | 52 | 0 | 0.14 | 84 |
| The zone's death | 12 | 6 | 17 | 25 | 4 | 36 | 0 | 0.33 | 123 |

Through the storm the median relay's machine spent 13% in user code, 26% in the kernel and 6% in soft interrupts. Its round trip to another was 7 ms, and 12 after the zone's death.

**So the machines mostly waited,** and the table of requests shows for what. A join takes as long as twelve round trips, where two would do. A late turn waits for its units, and then for half a frame.
A new standby waits for the viewer's timers: up to 1 s for its next check of an idle standby, 250 ms for a repeat, 800 ms to give it up, and up to 400 ms before it asks. None of those three grows with the call.

## Why the last were last

| Who | Why | Measured |
|---|---|---|
| The last two relays at the joins, and the last three at the storm and at both deaths' gaps | A slower machine | Their hosts took 1.4 to 2.2 of their four cores, and the median relay's 0.15. The 15 relays that lost over a core had 84.5% of their turns in time between the events, and the others 97% |
| The last relay to find all its standbys | More work | It was the home that survived the zone. Its first shard ran for 70 to 80% of the time, and the median relay's two for 37% each |
| All relays, at the zone's death | Waiting for others | The camera took homes that were behind for dead, and changed them four times in a second. For that second viewers got a third of their bytes |
| The late drivers | A slower machine | Those under 5 ms late lost 0.07 of a core to their hosts, and the 14 that were over 100 ms late 0.69. Leaving out the 41 latest of one run did not help, since others were late in the next |

## What stands in the way

1. **A home is one thread,** which reads the camera in one queue with every relay's seats, requests and handshakes. With the joins it was 60% busy, and at the zone's death it fell behind. [Pacing the others](an-event-of-100000.md#a-home-that-is-swamped) took the freezes from 28% of viewers to 0.2%.
   The rest needs the camera and the trees on a socket or a thread of their own.
2. **A slow machine keeps its viewers.** A relay makes way only when packets wait long for seconds on end, and those that lost half of their cores had as many viewers as the others. The likely reason is that their hosts took the cores in short spells.
3. **Timers hold new standbys at ten times their limit.** [Shorter ones](a-million-seats.md#standbys) meet the aim of 2 s in the simulator. They change every viewer's packets, and have not been through the fault trials.
4. **A join takes five times its limit,** at any size. Half of it lies between the admission and the first unit, and was not traced further.
5. **These machines cannot give a valid run.** That needs hosts that leave a driver its cores.
