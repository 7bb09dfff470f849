# Pacing a rush

**The problem.** A relay or a zone that failed 2 s after a rush of viewers or a flood of cameras froze up to 200 viewers. Of the first 150 trials from seed 15000000000, 11 had a freeze.
All figures here are the simulator's, on cores of 0.2 to 0.3 of the usual speed. Nothing was measured on real relays.

## What the cores did

We had the simulator say what each 200 ms went on. There were two causes, and neither was the one that [had been guessed](deaths-among-overloaded-relays.md#what-is-left).

**A rush of viewers leaves a debt.** An idle relay gave three quarters of its time to newcomers, and filled its room in half a second. Each of them then needed one or two more handshakes.
By then their media took 90% of the core, and handshakes got 6%. Two seconds later up to half of the viewers still had no standby.

The budget of 1 ms in each turn had been blamed. But turns lengthen until the core is full, so handshakes already get all the time that media leaves, whatever that budget is.
Running clients' handshakes already went first, too. That is why raising the budget had changed nothing.

**A flood of cameras is taken on a guess.** An idle relay takes its core for one of the usual speed. One had 33 calls after half a second, before their tracks had started. Receiving those then took 60 to 90% of it, and packets waited for 60 ms.

## Viewers

These are eight trials that had failed, and all choices were made on them. Before any change 562 viewers froze in seven of them, and 56 in the eighth.

| Design | Admitted | Without a standby at the failure | Frozen |
|---|---|---|---|
| While handshakes wait, bursts are as rare as they may be, and tiles are halved in each tick | 7,712 | 852 | 39 |
| A newcomer counts as two handshakes | 6,348 | 817 | 58 |
| That, with the rare bursts | 6,385 | 225 | 3 |
| That, and tiles fall by a fifth in each tick | 6,439 | 59 | 1 |
| Two and a half, with the rare bursts | 5,404 | 1 | 0 |
| Three for the first 500 ms and then one and a half, with both | 5,062 | 2 | 0 |
| Three, with both | 4,896 | 0 | 0 |
| **Three, and nothing else** | 4,839 | 0 | 0 |

All lie on one curve: whoever is let in sooner than their handshakes can be made has no standby. Three is what a newcomer needs at most, so it needs no tuning ([`backlog.rs`](../crates/proto/src/backlog.rs)).
The relay times the newcomer's own handshake, and so needs no estimate of its speed.

Counting handshakes in the throttle lost for another reason too. Standbys are also dialled after a failure, so tiles were then shed for seconds. In a flash of 2,500, the median viewer was no longer sharp again within 5 s of a death, where it had taken 340 ms.
The last new standby still took the whole 3 s that were watched.

## Cameras

A shard takes three new cameras in its first round, at first of 500 ms, and then as many again as it has ([`camera_intake.rs`](../crates/relay/src/camera_intake.rs)). Cameras that are running are never held back.

| 60 floods | Cameras with a home at the failure | Trials that failed |
|---|---|---|
| No limit | 2,993 | 4 |
| Six at first | 2,762 | 1 |
| **Three at first** | 2,718 | 0 |

## On fresh seeds

Of 200 trials from seed 15000300000, 15 had a freeze before, with 1,229 frozen viewers in all. None has now, and gaps of over 300 ms fell from 1,395 to 17.
The later run had all other changes of the same day too. In one trial of each run a few newcomers had no answer for 5 s.

## Rounds of a second

Two later sets of 500 fresh trials showed that 200 had been too few. In one flood that was traced, shards had 17 calls each for a second before any load showed, and by then had taken over 30.
So a round now lasts a second, which was the only value tried.

| Trials that fail | From 15000400000 | From 15000500000 |
|---|---|---|
| Rounds of 500 ms | 8 with a freeze, 2 with no answer | 3 with a freeze, 5 with no answer |
| **Rounds of a second** | 2 with a freeze | 4 with a freeze, 2 with no answer |

The first set prompted the change, and the second alone shows no gain in freezes. Together, failures fell from 18 to 8 of 1,000. Four of the eight are rushes of viewers that fail alike either way.
The worst, 15000500267, froze 42 viewers for up to 1.7 s. The one that was traced had been given a standby in its edge's zone just before that zone paused.

## What it costs

- Fewer of a crowd get in at their first try. The rest are refused with room left, and come back after 5 s or more. In the eight trials that is over a third fewer, and in a flash that lasts 2 s the cluster ends with as many as before: 704 against 711.
- A shard shakes hands with newcomers for at most a third of its time.
- Fifty cameras that begin together on one shard take 4 s, by calculation. One that is put off may get a home that is not its call's best.

## What is left

- **A browser cannot mark its first packet as a newcomer's,** so a rush of browsers is not paced, and their standbys wait among it. A relay would have to hold back its answers instead, or give admitted viewers a port of their own.
- In about one trial of 200 a newcomer or two have no answer for 5 s, as in 15000000202 and 15000300183. That was not traced.
- After a failure, the cores that are left have 3% of their time for new standbys, so those take seconds. Only less media would help, at the cost in sharpness above.
