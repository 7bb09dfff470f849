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
delay. The other price was paid in core: shards share no mutable state, only messages.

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
the limit of 32 edges to a call, wrongly: [load-balancing.md](load-balancing.md) has the cause, and the 1.16 that it is now.

A small scenario gains nothing from many threads: on the idle Xeon, swing takes 10 s on 4 and 13 s on 20.

## The link shaper: a packet's fate is settled as it enters

**Problem.** Every simulated and every real packet of a run crosses a shaped link: hundreds of thousands a second.
The kernel can shape, but not 20,000 links with their own traces, not without root, and not in virtual time. The
simulator and the load driver must also shape alike, or their figures cannot be compared.

**Options.**

1. *A queue and a token bucket for each link*, woken whenever a packet may leave or the rate changes. Two timers for
   each packet, and the simulator would have to run every link in step with every relay.
2. *Fix each packet's departure from the rate at its entry.* Cheap, and wrong where it matters most: when 25 Mbit/s
   falls to 3, a full 200 ms buffer takes 1.7 s to drain, not 200 ms. That is the main job's hardest case.
3. *Integrate the rate.* A link's rate is drawn for the whole run beforehand, so the moment at which a packet will leave
   is known exactly when it enters, future changes included. Nobody but the link sees that future.

**Chosen:** 3 (`crates/lab/src/link/`). The queue is one number, the moment at which it empties. It keeps fractions of
a microsecond: a packet takes 0.6 of one at 20 Gbit/s. Only option 3 was built.

**Against the kernel.** 12 Mbit/s, in bursts of 40 packets each 33 ms, crossed a veth pair between two network
namespaces through `tbf` (burst 1,600 bytes, limit 200 ms), whose rate was changed each second. The same sending times
were then replayed through the shaper. On a 32-core Xeon VM at 2.3 GHz, Linux, shared with other work:

`cargo build --release -p panorelay-lab --example tbf && sudo unshare -n target/release/examples/tbf`

| Mbit/s | Delivered of 1,200: tbf | shaper | Median delay, ms: tbf | shaper | p99: tbf | shaper |
|---|---|---|---|---|---|---|
| 25 | 1,200 | 1,200 | 7.8 | 8.2 | 21.7 | 22.6 |
| 10 | 1,173 | 1,174 | 112 | 113 | 619 | 626 |
| 3 | 164 | 163 | 182 | 187 | 199 | 204 |
| 3 | 302 | 302 | 179 | 183 | 199 | 203 |
| 8 | 904 | 904 | 171 | 172 | 200 | 201 |
| 25 | 1,200 | 1,200 | 8.2 | 8.6 | 44.3 | 44.9 |

They deliver the same to within one packet. The shaper is slower by about one packet's time (3.3 ms at 3 Mbit/s): `tbf`
lets a packet go when its first bit may, and the shaper when its last has. The second row's p99 is the case that option
2 gets wrong: packets queued at 10 Mbit/s and drained at 3.

Delay, jitter and loss are not `tbf`'s business, and are held to their statistics by the shaper's own tests.
