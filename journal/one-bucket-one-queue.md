# One token bucket for a relay, and one queue for replication

## The problem

[Four rounds of failing trials](replication-priorities.md) had each added a rule. Every shard paced its own slice of the egress. The recorder was lent a
bitrate beforehand, which a shard took back while its bases queued, and which was cut when the relay had sent too much. Replication jobs had three sets
of windows, queues and targets. That took 115 constants, and still failed trials: 5000022033 lost 66 saved frames, and saving paused for over 4 s in 6000700210 and 6000901053.

## The options

| Option | |
|---|---|
| A rule for each of the three trials | The way we had come. Not tried again |
| Send replicas through the shards | Puts disk reads and bulk streams on threads that must never wait. Not built |
| **One bucket that all threads charge, and one queue** | Chosen (09e90af) |

The bucket is one atomic number: when the network card will have sent what it has been given. Each thread adds what its socket has really sent, so headers and
retransmissions need no estimates. A kind of traffic may be sent while that queue is shorter than its own depth, which makes priority strict without a lock or a message.
The queue orders jobs by fewest replicas, and then oldest frames.

## The comparison

The fault tests are the same for both. Only unit tests of the removed mechanisms went with them. Figures are from the simulator.

| `panorelay chaos --gaps` | Trials | Failed, before | After | Gaps over 300 ms, before | After |
|---|---|---|---|---|---|
| `--from 61000000`: ordinary | 400 | 0 | 0 | 1 | 0 |
| `--from 4061000000`: one loss after another | 400 | 0 | 0 | 1 | 2 |
| `--from 5061000000`: regions, tours, long outages | 200 | 0 | 0 | 2 | 1 |
| `--from 6061000000`: full clusters | 100 | 1 | 0 | 18 | 4 |
| `--from 7061000000`: rough links | 150 | 0 | 2 | 8 | 6 |
| `--from 8061000000`: short playout | 50 | 0 | 0 | 0 | 1 |
| `--from 9061000000`: a failing archive | 200 | 0 | 0 | 0 | 0 |
| All | 1,500 | 1 | 2 | 30 | 14 |

Before is 3834615. After is db397ab's egress, in a build that also has the new planner. No trial lost a saved frame. All three failures are freezes.
The two new ones (7061000086, 7061000131) are on relays of over 1 Gbit/s, far from their limit. With only the bucket and the queue added to 3834615, all 150 of that family pass,
with 3 gaps. Such a build froze two viewers in 6061000063, where the old one froze one, so the better figure for full clusters is partly luck.

| | Before | After |
|---|---|---|
| Constants of the egress, and of the recorder | 44, 71 | 22, 49 |
| Lines of the egress, with its tests | 1,025 | 712 |
| Lines of the recorder | 3,873 | 4,194 |
| `overload.toml`: turns sharp in time; view left bare | 14.8%; 30.9% | 17.5%; 20.3% |
| `overload.toml`: stall, ms a minute | 44 | 6 |
| Ten takes of 110 s on 2 Gbit/s, three wipes: frames lost; turns sharp in time | 0; 79.0% | 0; 79.0% |

We had expected to save 750 lines, and saved none. The recorder grew, since it now paces itself and each of its parts was given its own state.
And "fewest replicas, then oldest" was not enough by itself. What a rescue claims from tiles, and when new frames wait for it, stayed (`claim.rs`).

The bucket first had eight depths, each set by hand, and a rule that ranked some trunks lower while a shard's own viewers waited. Even steps of 4 ms without that rule did as well:
on 30 seeds of `thin.toml` the longest freeze was 234 ms against 248 (470 before the bucket), and `overload.toml` had 17.5% of turns in time against 18.2%.

## The three trials

| Trial | Cause | Now |
|---|---|---|
| 5000022033 | Relays of 6 Mbit/s recorded 9. New frames always went before third replicas, so those never came | A relay that cannot keep up protects saved frames first |
| 6000700210 | A full cluster restored third replicas too slowly, so the next failure needed a long rescue | They get all that tiles leave. In a scripted case, 306 of 400 frames are restored by the next failure, against 60 |
| 6000901053 | Each of the camera's two trunks took the other's packets for congestion | The backlog to the second home goes only while the ingest's trunk is idle (66ba44f). In a scripted case saving pauses for 3.8 s, against 8.4 |

The last had stopped failing by 3834615, only because its second fault had come to hit another relay. So each now has a scripted test that asserts its situation.

## A fourth, from new seeds

Of 2,480 more trials on a later build, two failed. 5064000120 freezes viewers at a partition, with ample egress and no recording. **5064000453 lost 91 saved frames.**
Its last holder died 4 s after the only other relay had come back empty, on egress of under twice the take's bitrate. The camera still had every frame. But it went on
sending new ones, which one relay cannot save, and the call ended before the old ones had crossed in what was left of the uplink. Only a relay with a rescue of its own could ask for the whole uplink, and this one
had nobody to send to. Now a camera with one home gives it by itself, and the frames are back in 14 s.

## Two more, from harmless variations and new seeds

**5000010209 lost 64 and 72 saved frames** in 2 of 60 variations (`--set cc.max_burst=21.5ms`, in steps of 0.02) with 69dc026 reverted, and in none of 60 without. Congestion control only decided
*when a draining relay exited*. It had one of the two replicas that a wipe had left, so there was no rescue, only the slower making of third replicas. Its clients were gone 19 s after the drain began, and it exited in
the middle of that, 3.7 s before the other holder was wiped. A drain had never asked the recorder. Now it waits until its frames have all the replicas that they can get.
Not counting a draining relay's replicas would start the rescue sooner, but a static member list does not say who is draining. That is not built.

Tracing the variations that passed showed that 23 of 60 ended their rescue under 1.5 s before that wipe, the closest by 0.4 s. The camera pauses its tiles for a late rescue, so the relay's level cap seemed to fit and rose,
and the paused tracks' chains took half the egress for over a second. Now the cap stays down, none of the 60 loses a frame, and the closest has 1.3 s. Much more is not to be had: 390 Mbit must cross,
and from the wiped relay's return the egress and the camera could carry about 470.

**5088000085 lost 2 saved frames,** in 8 of 20 variations. They were saved after a gap, so their chains began in frames that two relays held and that were not saved. Both holders were wiped in turn. The camera sent the
saved frames again, but a home cannot ask for chains that it does not know. Now the camera adds them by itself, and none of the 20 loses a frame.

## Where saving is still late

**`audit-returns.toml` saves 74% of its frames within 1 s,** where the guard asks for 99%. Its relays fail 1 to 4 s after another has come back empty. The last failure leaves
2.5 Gbit on one relay of 250 Mbit/s that is busy with bases. The rescue takes the cameras' uplinks too, and saving pauses for 5.8 s.

| Who goes first, at 0758243 | Saved within 1 s | Trial 5000010209 |
|---|---|---|
| **A rescue that would be late** | 77% | Passes |
| New frames (`--set recorder.rescue_deadline=60000ms`, and both `saving_turn`s at 1) | 100% | Loses 229 saved frames |

A frame that waits is safe in the camera, and nobody has been told that it is saved. So the guard stays missed.

**`audit-fit.toml` was at 96%.** We suspected the delay in telling recorders a frame's level, but a third of it gave 96.8%. The cause was a partial level that filled the uplink: its watched
tiles go first, so recorded keyframes drained slowly. A [quicker change of ingest](change-of-ingest.md) and other work of the same time brought it to about 99%. A camera that records now also keeps a tenth of its uplink
from a partial level. Seeds 11 to 13 of `audit-fit.toml`, and 11 and 12 of `site.toml`:

| A partial level leaves | Saved within 1 s, worst run | Turns sharp in time, mean | Flicker a minute, mean | Bitrate displayed in `site.toml`'s worst cohort |
|---|---|---|---|---|
| A fifth, only while there is a backlog | 97.5% | 95.9% | 6.4 | 91 and 95% |
| **The same, and otherwise a tenth** | 99.8% | 96.3% | 4.4 | 86 and 88% |
| A tenth always, which is one rule less | 94.7% | 96.5% | 4.3 | 86 and 89% |
