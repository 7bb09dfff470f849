# A simulator that is parallel, exact and close to the truth

**Problem.** The policy is tuned by hundreds of runs, the promises are held by thousands, and the whole target
(190,000 viewers) fits on no machine that we can drive for real. So the simulator has to be quick, to replay a seed
exactly, and to agree with `bench`. What it models is in [docs/dev/testing.md](../docs/dev/testing.md).

## What to stand in for

1. Run real QUIC on virtual sockets. Faithful, but every packet would need its bytes and its encryption, and the
   library's own random numbers would have to be tamed. Not built.
2. Move whole units, or bursts. Quick, but the rate estimate works from each packet's arrival time, and loss recovery
   from each packet's fate: the simulator would have tuned a different algorithm. Not built.
3. **Move packets that have sizes and no bytes, under a small model of connections.** Core does its own pacing and
   recovery, so all that QUIC adds is a handshake, a reliable stream and a timeout: about 400 lines.

Turns sharp within 150 ms, seed 1, commit 4c24d88, on a shared 32-core Xeon VM at 2.3 GHz. Nothing was adjusted to
make them agree.

| | steady | swing | snap | mobile |
|---|---|---|---|---|
| `bench` | 99.57% | 98.55% | 92.30% | 94.71% (void: the driver ran 5.5 ms late) |
| `sim` | 99.57% | 98.49% | 93.09% | 95.07% |

`bench` on storm was hopelessly void on that machine, so storm was not compared.

## Threads

One queue of events is exact and serial; fleet would take over three hours. Running ahead and rolling back needs
machines that can be copied. We chose windows, from the shape of the network: cameras and viewers talk only to relays,
so the two sides can take turns of a whole round trip, and only relays need to meet every 2 ms. The price is that
2 ms, between relays and between a relay's shards, where a real machine takes microseconds. It is 1% of the playout
delay. The other price was paid in core: shards share no mutable state, only mail.

Meeting every 2 ms is ruinous on a machine that has more threads than cores. Tour took 1,160 s of CPU and 470 s of
wall time at a load of 75. Many runs side by side should have one thread each, as `chaos` gives them.

## Wrong guesses

- Copying packets was 21% of a tour's time, so we boxed their bodies. That saved 16% of the memory and cost 23 to 33%
  more time (3,000 viewers for 7 s: 37 s against 46, and 50 against 66 on a second try). The time is in missing the
  cache, not in copying, and a pointer is one more miss. Packets stay inline.
- We expected the simulator to be the cost of a small trial. The judge's geometry was a third of it.

## Scale

`panorelay sim scenarios/NAME.toml --traces DIR`, seed 1, one run each.

| | tour | fleet |
|---|---|---|
| Code and machine | An early version; the shared Xeon | Commit 491f126; a quiet 32-core EPYC VM |
| Viewers admitted, refused | 20,000, 0 | 185,431, 0 |
| Violations; guards that fail | None; none | None; none |
| Turns sharp within 150 ms; p99 | 96.71%; 453 ms | 98.39%; 275 ms |
| Storm turns within 150 ms | 85.90% | 91.69% |
| Storm peaks: camera, egress | 1.00, 1.18 | 1.03, 1.25 |
| Longest freeze at the kill | 175 ms (5,137 viewers) | 276 ms (3,823 viewers) |
| Sharp again after it, p99 | 1,110 ms | 1,080 ms |
| Busiest relay's egress over the mean | 1.14 | **1.64** |
| CPU, wall time, peak memory | 1,160 s, 470 s, 5.8 GiB | 12,500 s, 426 s, 52 GiB |

Fleet misses the aim of 1.3 for balance. A tenth of it, with one tour on 10 relays, gave 1.06 and 1.09. We guessed at
the limit of 32 edges to a call, wrongly: [even-seats.md](even-seats.md) has the cause, and the 1.16 that it is now.

A small scenario gains nothing from many threads: on the idle Xeon, swing takes 10 s on 4 and 13 s on 20.
