# The viewer's failover as a pool of candidates

**Problem.** Each failing trial had added a rule to the viewer ([failover.md](failover.md)). It ended with a dozen ways to call a relay
unhealthy, four to get a new connection, and roles given by position in a list. Nobody could say what a change would do, and a silent
edge was doubted only after 120 ms whatever the link.

**Design.** As in ICE (RFC 8445), the viewer keeps a pool of candidates. Each has a role and one state, and the states are ordered by fitness.
One pure function of those says whether to stay, to ask a second relay as well, or to switch (`crates/client/src/viewer/select.rs`). A relay
found by dialling is a candidate like any other. The silence timeout is the longest recent gap on this link plus 20 ms, between 70 and 120.

| Viewer and dialer, without tests | Old (5712330's parent) | Pool |
|---|---|---|
| Lines | 2,441 | 2,304 |
| Constants | 80 | 41 |

We had hoped to save 850 lines. The rules were not the bulk: reports, signalling and their comments are.

## Trials

The pool passes the old fault tests of whole clusters unchanged. The old unit tests reached into its fields, and were rewritten.

| `panorelay chaos --gaps`, 2,040 new seeds | Old (3834615) | Pool (89d19a9) |
|---|---|---|
| Trials that fail | 2: 82000380, 5000820020 | 2: 5000820020, 5000820025 |
| Gaps over 300 ms | 11, in 10 trials | 15, in 12 trials |

The seeds are 600 from 81000000, 500 from 82000000, 200 each from 7000810000 and 8000810000, 150 each from 7000820000 and 8000820000, 100 from 5000810000,
60 from 5000820000, 30 each from 4000820000 and 9000820000, and 20 from 6000820000. Both of the pool's failures follow an outage of a client's own link
([limits-of-the-promises.md](limits-of-the-promises.md#1-whole-sphere)).

Gaps are so rare that these seeds can show only that neither is much worse. The two commits differ in egress and loss recovery too.

Trial 7000040035, a far viewer that is cut off as it is admitted, got its first picture 1,136 ms after its link came back, and now after 766.
A relay that has been found is asked for media with the hello, and not two RTTs later. What is left is a handshake, a request, and 75 kB of chain on 1.7 Mbit/s.

Three old trials failed with the pool at first. Each had a cause that the old design had been lucky to miss.

| Trial | Cause | Remedy |
|---|---|---|
| 5000010209 | The packet that declared the take was lost, so the viewer dropped 130 ms of media, a keyframe among it | Playout keeps units that overtake their take |
| 7000000020 | On a thin, policed link the base stalled behind its own chain. The standby was asked too, and both overflowed the link, again and again | No second relay is asked while the first keeps the link busy and sends parts of the base |
| 20000088 | After an outage of the uplink the second home answered first, and the camera took that for the death of the ingest | The outage counts as jitter, so neither home is a witness for a while |

The second remedy was at first only "busy", which was wrong. An edge that had been cut off from the other relays went on sending newcomers the chains of tiles,
and four of them froze (trial 5064000120). Their longest gap is now 318 ms. That change came after the sweep above.

A pinned seed stops testing its case once timing shifts. So the cases are also scripted, in `crates/lab/tests/failover.rs` and
`crates/relay/tests/cluster/outages.rs`, and each asserts that it arose. That assertion caught one test at once: all its viewers had been refused.

## How soon to doubt a silent edge

A viewer whose edge dies gets nothing for the timeout and one RTT: a median of about 120 ms at an RTT of 40. A turn made then has hardly any time
left for its chains. The other viewers of the call see a gap of 40 ms ([change-of-ingest.md](change-of-ingest.md)).

Storm turns are for the 250 viewers of `failover.toml`, with a storm and a kill of the ingest, on eight simulated seeds. False alarms are for
40 such viewers over 35 s without a fault.

| Least timeout and margin, ms | Storm turns in time | False alarms |
|---|---|---|
| **70 and 20** | 82% | 0 |
| 50 and 15 | 84% | 1 |
| 50 and 10 | 84% | 1 |
| 40 and 8 | 85% | 19 |
| No fault (four seeds) | 92% | |

We tried 50 and 10, and took it back. An edge with nothing to send answers only the first report after 45 ms, which may be 33 ms later still. So whenever
the camera paused, every viewer asked its standby, and `when_the_camera_comes_back_only_the_edge_sends` failed. Heartbeats on a timer would allow it, for two points.

Not built: having the standby warn the viewer. It learns of a home's death after about 45 ms, so it would gain what a timeout of 50 does, and only for homes.

## What is left

`panorelay sim scenarios/failover.toml` with recorded heads, on 89d19a9. No promise is broken, and every guard holds.

| | Turns in time | Storm turns | Worst stall after a fault, ms |
|---|---|---|---|
| Goal | 98% | 85% | 400 |
| Seed 301 | 96.9% | 74% | 71 |
| Seed 302 | 96.9% | 79% | 31 |
| Seed 303 | 97.8% | 91% | 41 |
| Seed 301 without loss, `delay = "auto"` | 97.1% | 77% | 56 |
| The same, `"shortest"` | 97.1% | 74% | 85 |

So both goals for turns are missed. About a third of the late turns are near a fault. The rest alone are 1.6 to 2.1% of all turns, and the largest
part of them follows a fall of the link. No failover, however quick, would reach 98% on the worst seed.

Storm turns are late in two ways. A viewer whose edge died loses 120 ms. And where the storm's target has large keyframes, chains fill the link with or without
a fault: on an earlier commit seed 301 had 73%, though only 26 of its 250 viewers changed their edge.
