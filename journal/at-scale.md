# At scale: many viewers, and many machines

`bench` can [drive a cluster that is already running](../docs/dev/measuring.md#on-several-machines), from as many machines as that takes. This is what
it showed. Every figure is from one run, and measured unless it is of `sim`.

The runs are of the commits that they name, before the present planner and playout.

## In the simulator

These runs are from before tours were [distributed by trees](distribution-trees.md). One core of the ingest then fed up to 32 edges, and `fleet.toml` had neither its event of 100,000 nor [modelled CPU](a-fleet.md).

| `panorelay sim scenarios/… --seed 4 --traces DIR`, on commit f5d7da4 | `fleet.toml` | `tour.toml` |
|---|---|---|
| Viewers, none refused | 185,856 on 100 relays | 20,000 on 4 relays |
| Violations | 0 | 0 |
| Guards that fail | None; `age` is 291 ms of 300 | None; `age` is 290 ms of 300 |
| Turns sharp within 150 ms, and p99 | 99.3%, 76 ms | 98.9%, 191 ms |
| The same for storm turns | 97.7%, 268 ms | 98.0%, 260 ms |
| The camera's peak in the storm, over its mean | 1.02 | 1.02 |
| Longest freeze | 181 ms | 172 ms |
| Longest freeze at the death of the busiest relay | 170 ms | 169 ms |
| Busiest relay over the mean, the dead one counted | 1.09 | 1.14; the three survivors are within 1.5% of each other |
| Time and memory, side by side on a busy 32-core Xeon VM | 560 s, 56 GiB | 260 s, 7 GiB |

On commit ec05d95, seed 9 had no violation and held every guard in both, with 99.0 and 98.3% of turns in time, and 88.3 and 95.1% of storm turns.
We did not run the older commit on that seed, so we cannot say whether it is the seed that makes those lower.
Their head traces were the held-out ones. Seed 3 with other traces, on an earlier commit, had 94.3% of storm turns in time in both.

| `panorelay sim scenarios/…`, on commit 1937782 | Busiest relay over the mean | Violations | Guards that fail |
|---|---|---|---|
| `cluster/rolling.toml --seed 5` | 1.17 | 0 | None |
| `cluster/regions.toml --seed 6`: two regions 80 ms apart, and a relay lost in each | 1.31, the dead counted | 0 | None; `age` is 298 ms |

[load-balancing.md](load-balancing.md) says how it came to this.

## 16 relay machines

16 relays of one shard, 16 drivers and 3 etcd members, each on its own AMD EPYC virtual machine (3 cores; etcd 1), with
keys and tokens. Their network was a tunnel in software with an MTU of 1,500, good for a few hundred Mbit/s a machine, so **all
bit rates are a tenth of the usual** (top level 6 Mbit/s, links of 0.3 to 2.5). Gaze is at the full 60 Hz. Speeds of such
machines vary by up to a factor of 2. The scenarios are in `scenarios/cluster/`: a tour of 100 viewers for each relay, beside two
small calls for each relay. No run was void (at most 2.1 ms late at p99).

| Run | Viewers | Sharp in 150 ms | p99, ms | Longest freeze, ms | Gaze lag p99, ms | Violations | Guards that fail |
|---|---|---|---|---|---|---|---|
| 2 relays | 249 | 97.0% | 423 | 175 | 2.5 | 0 | |
| 4 relays | 521 | 96.8% | 590 | 253 | 2.5 | 0 | |
| 8 relays | 1,049 | 97.3% | 475 | 480 | 2.6 | 0 | |
| 16 relays, with a storm (`mixed`) | 2,010 | 95.7% | 567 | 257 | 2.6 | 0 | |
| The same, in two regions 80 ms apart | 2,010 | 96.5% | 541 | 294 | 5.2 | 0 | `join` (1,030 ms) |
| A machine destroyed in the storm (`lost`) | 2,010 | 96.9% | 503 | 199 | 4.9 | 0 | |
| Partition and power losses, all recorded (`power`) | 2,010 | 97.4% | 474 | 256 | 7.6 | 0 | |
| Doubling from 2 to 16 under load (`growth`) | 2,020 | 97.2% | 502 | 177 | 6.3 | 0 | `age` (317 ms) |
| Every relay restarted in turn (`rolling`) | 2,010 | 97.7% | 436 | 234 | 4.5 | 0 | |

The first three are `mixed` cut down in proportion, for 25 s and without its storm. The last five are of commit ae8bd2a, and the first four of an earlier one.

**What limited each.**

- *From 2 to 16 relays:* the tunnel set the load, not the relays. A relay's mean egress stayed at 167 to 176 Mbit/s and its
  CPU at 25 to 31% of a core, with as much again in the tunnel: the cost of a relay does not grow with the cluster. At 16 the
  busiest sent 311 Mbit/s, 1.8 times the mean: the tour's ingest also feeds every other edge, which matters at only 100 viewers an edge.
- *Two regions*, with half the relays and half the drivers in each: distance. Joining is 30 ms over its limit. Before relays had regions, half
  of all viewers had their edge across the 80 ms: 93.0% of turns were in time, and `age` failed at 366 ms, where it is now 289.
- *A machine lost:* nothing.
- *Power:* nothing. One relay was cut off for 10 s, and two others lost power, with their unsynced writes, 20 s apart. No frame
  was called saved early or lost, and the longest freeze at a fault was 169 ms.
- *Growth:* `age` is 17 ms over its limit, and we have not found why. The relays ended with 65 to 170 viewers each.
- *Rolling restart*, one relay every 5 s: nothing froze, but the p99 of *sharp again* was 0.8 to 2.0 s. The relays ended with 27 to 153 viewers each. Drains have [changed since](sharp-again.md), and this was not run again.

On earlier commits, growth had 5 freezes and the rolling restart 8. Ten began on one driver at one moment, which points to its tunnel.
The other three were of links that fell just as their viewer changed relay, which [is rarer now](failover.md#when-a-link-falls-as-its-viewer-changes-relay).

## Power losses on a later commit

`power` was run again on commit ec05d95, cut down to 4 relays (2 cores each), 2 drivers and one etcd member, on machines of the same kind.
It had a tour of 140 viewers and six small calls, all recorded, for 70 s. One relay was cut off for 10 s, and two others lost power, 20 s apart.
Each of them was then a holder of two to six of the seven takes. Neither run was void, and `scripts/audit.py` found no breach either.

| Seed | Viewers | Sharp in 150 ms | p99, ms | Longest freeze, ms | Frames made, saved, read back | Longest wait to be saved | Violations | Guards that fail |
|---|---|---|---|---|---|---|---|---|
| 71830264 | 212 | 97.0% | 615 | 169 | 14,700, all, all | 1.5 s | 0 | |
| 29465017 | 209 | 96.9% | 580 | 169 | 14,700, all, all | 1.4 s | 0 | |

*Sharp again* took 1.1 to 2.3 s at p99, so it missed 1 s at all six faults.

A running camera sends again what a relay loses, which could hide a missing sync. So **every machine then lost power at once**, with three
cameras that were recording. After the restart each take read back with 456 frames and two copies. The cameras' last reports, just
before, were of 449 or 450 saved. A file written without a sync on each relay, 2 s before the loss, came back empty.

## 20,000 viewers

`scenarios/tour-light.toml` asks for 20,000 viewers on four relays of four shards, 1.2 million gaze updates a second, a storm,
and then the death of a relay that holds 5,000. Relays and driver share the machine, so each viewer may cost them 1.6 ms a second
together. **A 32-core Xeon carries them with little to spare; a 32-core EPYC carries 13,000.**
Each row is one run of `panorelay bench scenarios/tour-light.toml --seed N --traces DIR`.

On the Xeon VM, on commit ae8bd2a. All 20,000 were admitted and sent 1,200,048 reports a second, at 1,930 to 2,110 viewers for each relay core. The driver was at most 1.9 ms late at p99.

| Seed | Sharp in 150 ms | Gaze lag p99, ms | Longest freeze, ms | Violations | Guards that fail |
|---|---|---|---|---|---|
| 2 | 89.3% | 9.1 | 267 | 0 | `sharp` (90.8%) |
| 3 | 88.4% | 5.6 | 202 | 0 | `sharp` (91.7%) |
| 4 | 95.2% | 5.0 | 256 | 0 | none |
| 5 | 89.1% | 5.5 | 199 | 0 | `sharp` (93.0%) |

On commit d424a9f, seeds 6 and 7 had 88.2 and 89.1% of turns in time, a gaze lag of 5.5 and 5.3 ms, longest freezes of 308 and 234 ms, no violation,
and about 1,900 viewers a core. Both fail `sharp` (90.9 and 91.9%), and seed 6 `age` (308 ms).

On 6f848d5, seed 8 had 90.3%, a lag of 5.0 ms, a longest freeze of 257 ms and no violation. It fails `sharp` (93.2%).

Seed 1 shared the machine with another benchmark. It was void, and had many freezes.

On 32-core AMD EPYC VMs, where each side costs about half as much again, on an earlier commit and with `viewers` changed:

| Viewers | Cores: relays, driver | Driver late p99, ms | Sharp in 150 ms | Gaze lag p99, ms | Longest freeze, ms | Violations | Guards that fail |
|---|---|---|---|---|---|---|---|
| 13,000 | 10.4, 12.3 | 0.8 | 92.6% | 4.3 | 237 | 0 | none |
| 16,000 | 10.7, 14.6 | 52: void | 71.1% | 57 | 309 | 0 | `sharp`, `fair`, `quality` |
| 20,000 | 12.5, 15.4 | 10.3: void | 6.2% | 63 | 850 | 177 `freeze` | `sharp`, `fair`, `quality`, `join` |

Cores are those used between the storm and the death. **Gaze lag ends when a shard reads the report.** In the runs that pass, shards were
short enough of CPU to space their bursts, so the burst that acts on a report left up to 45 ms later, or more on a saturated shard. Turn-to-sharp includes that.

Still earlier commits were run at 20,000 eleven times on such machines, with 16 to 24 threads. Two runs were not void. One had no violation, with
a freeze of 169 ms at the death of a relay that held 5,161; the other had one `freeze`. Their gaze lag was 69 and 80 ms, and nearly all tiles were shed.
In the other nine the driver fell seconds behind and never recovered; in three of those the host was keeping 2 to 15 cores from the machine.

The cause is CPU. Nearly half of the driver's is the kernel's, which carries 1.2 million reports a second one by one, and after the death
12 shards must each read 100,000 of them. The three surviving relays then need about 8 s to find everyone a new standby.
[Fitting 20,000 viewers and their relays on one machine](load-driver.md#fitting-20000-viewers-and-their-relays-on-one-machine) says what was tried.

An earlier commit spread the same audience over 56 relay machines and 39 drivers, of the kind above (`scenarios/cluster/wide.toml`), twice:

| Viewers | Gaze updates a second | Driver late p99, ms | Sharp in 150 ms | Storm turns | Gaze lag p99, ms | Longest freeze, ms | Violations | Guards that fail |
|---|---|---|---|---|---|---|---|---|
| 20,000 | 1,200,049 | 10.3: void | 90.3% | 86.0% | 13.3 | 477 | 0 | none |
| 20,000 | 1,200,049 | 9.5: void | 90.7% | 86.2% | 12.6 | 294 | 0 | none |

So 20,000 real viewers joined in 10 s, turned at once with the camera's rate at 1.01 times its mean (first run), and lost a relay with a
freeze of 169 ms. But both runs are void, so their figures do not count, and that relay held about 310 viewers, not 5,000. The busiest drivers
used 2.3 of their 3 cores, only 0.7 of them in the driver itself; raising their priority, in the second run, did not help.

[What one machine had not shown](#what-one-machine-had-not-shown) has the runs that went wrong on the way.

## What one machine had not shown

**Problem.** On one machine every relay shares a kernel, a clock and a disk, and a kill keeps unsynced writes. The promises
had to be tried where none of that holds. [at-scale.md](at-scale.md) has the set-up and the last figures; this is the way there.

**Who strikes the faults.** `bench` could have had an agent on every relay's machine. That is a remote control for killing
relays, shipped in the relay's binary, and it still could not cut the power. So the operator strikes, at times that the
scenario declares, and `--start-at` keeps both in step: here to about half a second. A wrong time can excuse or accuse a
guard, but it does not enter `freeze` or `saved_early`.

**Evidence of syncs across clocks.** A relay's sync log is on its own wall clock. It is fetched after the run, and shifted as if
the relay had been asked at the moment that the request left. That makes syncs seem earlier by the time to connect: it never accuses falsely,
and would miss an acknowledgement that was early by less than that. The power losses cover the rest, since what was not synced was gone at the reading.

**Every run, in order.** All at a tenth of the usual rates, seed 1. None of these was void.

| Code | Run | Sharp in 150 ms | Violations | What it showed |
|---|---|---|---|---|
| First | 2 relays | 95.4% | 0 | |
| | 4 relays | 95.6% | 1 `freeze` | After a deep fall, a link was overflowed for over a second. No relay had failed |
| | mixed | 94.5% | 4 `freeze` | The same. `sim` had one of them, for the same viewer, which made it easy to fix |
| | power | 95.5% | 3 `freeze` | The same, up to 1,846 ms. Nothing saved was early or lost |
| | rolling | 90.0% | 8 `freeze` | Five the same, three from stalled tunnels. The last relay had 454 viewers, and shed tiles |
| Falls fixed | growth | | 0 | `age` 636 ms: a newcomer began at the base's last keyframe, not at the present |
| | two sites | 93.5% | 0 | `age` 375 ms |
| Keys added | 2, 4, 8, mixed, two sites, lost, power | 93.0 to 97.3% | 0 | The figures in the docs |
| | growth | 94.9% | 0 | `age` 697 ms |
| | rolling | 95.8% | 8 `freeze` | Five on one driver at one moment; three in 2 viewers whose link fell as they moved |
| Joins and standbys fixed | growth | 95.0% | 5 `freeze` | `age` 305 ms. One driver's packets stopped for half a second |
| | rolling | 95.6% | 8 `freeze` | The last relay had 276 viewers. Seven on one driver at one moment; one fall during a move |

**Why a rolling restart piled viewers up.** Standbys were drawn evenly, and nothing moves back to a relay that has returned,
so each relay passes its viewers on to those still to come: 454 on the last, against a mean of 126. `sim` gave 461. Standbys are
now drawn toward light relays.

**Telling the network's faults from ours.** A viewer's number says which driver played it. Freezes that share a driver and a
moment, with no queue in the shaped link, are of the real network. In the one case that was traced, one driver's viewers left four
different relays within two seconds; those with a working second path had media again in 200 ms, and three did not. They are counted all the same.

**Fixed after the last run.** A link that falls to about three times the base's rate within some 60 ms of a change of relay, or during a stall, could be
overflowed for over a second. `cc/src/overrun.rs` answers it, and has been tried in the simulator but not on these machines.

**Wrong guess.** That scaling the bit rates would scale the load. A viewer sends 60 reports a second at any rate, so at a
tenth of the bits a relay still handled 30,000 packets a second for 125 viewers, and packets were what the tunnels were short of.
