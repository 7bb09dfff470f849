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

SWEEP

Gaps are so rare that these seeds can show only that neither is much worse. The two commits differ in egress and loss recovery too.

Trial 7000040035, a far viewer that is cut off as it is admitted, got its first picture 1,136 ms after its link came back, and now after 766.
A relay that has been found is asked for media with the hello, and not two RTTs later. What is left is a handshake, a request, and 75 kB of chain on 1.7 Mbit/s.

Three old trials failed with the pool at first. Each had a cause that the old design had been lucky to miss.

| Trial | Cause | Remedy |
|---|---|---|
| 5000010209 | The packet that declared the take was lost, so the viewer dropped 130 ms of media, a keyframe among it | Playout keeps units that overtake their take |
| 7000000020 | On a thin, policed link the base stalled behind its own chain. The standby was asked too, and both overflowed the link, again and again | No second relay is asked while the first keeps the link busy |
| 20000088 | After an outage of the uplink the second home answered first, and the camera took that for the death of the ingest | The outage counts as jitter, so neither home is a witness for a while |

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

FIGURES
