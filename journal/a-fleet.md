# A fleet: starting it, restarting it, and simulating the whole target

## The problem

The target is 300,000 viewers on 150 relays, with 3,000 recorded calls, and nothing may stop at 1,000 relays. Earlier, 300 relays on ten cores never settled, and the simulator carried the target only because its work took no time.
All real relays here had one shard, etcd, TLS and a RAM disk.

## Starting, and doing nothing

Since recorders use [the catalog](recorder-on-the-catalog.md), they no longer dial each other at the start. 300 relays were ready in 3.3 to 4.2 s on twelve cores of an idle EPYC VM, in three runs of a release build.
Dev builds on eight threads of a busy machine took 12, 13 and 15 s. Twice they took 54 and 68 s, while a large simulation ran there and memory was short.

An idle relay's cost still grew with the fleet. Shortly after its takes had ended, its shard used 0.6 to 1.35% of a core among 300, and 0.21 to 0.27% among 10.
The first guess was the CPU's reserve, which was worked out from the member list at each tick. Keeping that changed nothing. The profile then showed that the share of the egress was worked out in the same way.
With both kept until the list changes, one run of a dev build had the shard at 0.18% among 300 and 0.51% among 10, and the recorder at 0.22 and 0.75%. The larger fleet probably kept its cores awake, which makes each wake-up cheaper.

## A rolling restart

100 relays on eight threads were drained and started again, one every 1.2 s. They carried a tour of 200 viewers, two for each edge, and ten recorded calls of four, all at 0.1 Mbit/s and 10 frames/s.
Nobody froze: the longest gap was 221 ms, and every guard held. A drain took 0.4 s, and at most 2.9. That is one run.

Two earlier runs, with 480 and 1,200 viewers at 15 frames/s and a restart every 0.8 s, were void, and viewers froze for seconds. In the smaller, the relays alone used six of the eight threads. A relay that shares its core with a dozen others cannot tell what it has room for.

Packets between recorders tripled in the course of the restart, from 38 to 113 a second for each relay. The likely cause is that spare copies stay where a drain has put them. etcd used 0.7 of a core.

## The model of CPU against real relays

A share of `fleet.toml` ran by `bench` and by `sim`, on three relays in one region, without its storm and its fault. The real relays were a dev build on eight threads, which they shared with the driver. Each figure is of one run.

| Viewers | Relays' CPU in 6 s: real, s | Modelled, s | Model over real | Turns in 150 ms: real | Modelled |
|---|---|---|---|---|---|
| 63 | 7.2 (void) | 4.5 | 0.63 | 97.6% | 98.4% |
| 159 | 9.8 | 6.8 | 0.69 | 97.6% | 98.8% |
| 363, on two shards each | 15.6 (void) | 13.2 | 0.85 | 97.6% | 98.1% |

The model is 15 to 37% too cheap at these sizes, and nearer as viewers come to outweigh the calls. It charges for packets and bytes, and not for what a message makes a relay do, so it cannot show the work of a home's ledger.

That was against a dev build. A later release build, on cores that nothing else used, gave this. Each figure is again of one run.

| Viewers | Real, s | Modelled, s | Model over real |
|---|---|---|---|
| 49 | 4.8 (void) | 4.3 | 0.90 |
| 159 | 7.4 | 6.8 | 0.92 |
| 363, on two shards each | 11.0 | 13.2 | 1.20 |

So the model is from 10% too cheap to 20% too dear, and was left as it is. 698 viewers overloaded the eight threads, and that run says nothing.

## The whole target

`fleet.toml` does not fit a machine of 128 GB. A share of 3% took 4.5 GB and 11 minutes of CPU, which makes about 150 GB and six core-hours.

That share had 8,668 viewers and 90 small calls on nine relays of twelve shards, so each shard had the target's load. No promise was broken, and every guard held. 96.2% of turns were in time, and 93.8% of the storm's.
The longest freeze was 177 ms, and after the zone's death the slowest 1% took 2.3 s to be sharp again. A share of 1.5% on 36 relays of two shards, with a shorter timeline, held too.

A run with all 286,000 viewers and 3,000 calls, but two tiles at 0.3 Mbit/s and 10 frames/s for 13 s, was stopped without a result after an hour of CPU, at 34 GB.

A share of 12% is the largest that has run: 34,138 viewers and 360 small calls on 18 relays of 24 shards, in 17 GB and 36 minutes of CPU. No promise was broken, and every guard held.
96.6% of turns were in time, and 94.7% of the storm's. The longest freeze was 177 ms, and the slowest 1% were sharp again 1.7 s after the zone's death. Its event has only 12,000 viewers.

We had guessed that recordings took most of the memory. A heap profile of a share of 0.2% found nothing large, so nothing was cut.

| At the peak | Share |
|---|---|
| Units, of which each relay and recorder has its own copy | 27% |
| Packets under way, and the room that their queues keep | 24% |
| Viewers' logs | 10% |
| Viewers' tables of dependencies | 9% |
| The caches' indexes | 6% |

[One call of 100,000 real viewers](an-event-of-100000.md) took many machines.
