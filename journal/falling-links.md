# When a link falls as its viewer changes relay

**Problem.** `scenarios/moves.toml` has 400 viewers, 100 to 150 ms away, on links that are drawn anew every second from 3 to 25
times the base, while relays are drained in turn. Six runs had five freezes, with kills two, and with pauses 39.

**Method.** Freezes are too rare to steer by, so we counted every gap over 300 ms, and read the worst packet by packet: what
entered the link, what it dropped, and what each relay believed. Figures are from `panorelay sim` unless they say otherwise.

## What a fall costs

A relay learns of a fall after a round trip and two packets, about 210 ms here. Until then it sends eight times too much, and the
buffer drops seven packets in eight, the base among them. The report of a loss waits behind the 200 ms that did get in, so the
repair used to leave 430 ms after the fall. That left no room for any second mishap, and a move supplied several.

| Cause | Remedy |
|---|---|
| The viewer measured its link on each path apart. A new edge had brought nothing, so its start went on naming the rate from before the fall, for 700 ms | One meter for the link, whoever sends (`cc/src/meter.rs`). It is the sender's own estimator, so two packets show a fall |
| A relay read only the first of the repeated starts, and got too few packets through to measure | If a later one shows half the rate, it begins again and lets the buffer drain (`feed/start.rs`). So it knows as soon as the old edge would have |
| A loss was repaired only once it had been reported | Base that met over 160 ms of queue, by the new rate, goes again at once (`Sender::give_up`) |
| Beside a full queue the base trickled in pieces of 50 to 500 bytes, from the first moment. One lost piece spoilt a keyframe | Whole packets, earned from the last burst on, so that the buffer has made room |
| A repair and its second copy could leave in one packet | The copy waits until the repair has gone |
| The new edge's answer was queued, so it was doubted, and then two relays sent | While media comes, an edge that has yet to answer is not silent |
| The old edge was closed while what it had sent was still queued | It is kept until the new one has answered |
| **A relay that woke from a pause answered the reports in its socket,** and fed viewers that had left it for a second | A report that is 300 ms later than the one before does not show that its viewer is there (`relay/freshness.rs`) |
| A rescue was judged by a guessed round trip, and ended with a frame that the viewer had already | Every start names the least round trip. It ends with the first frame that the viewer lacked |

| Gaps over 300 ms (and freezes), seeds 1 to 6 | Drains | Kills | Pauses | No faults |
|---|---|---|---|---|
| Before | 84 (5) | 140 (2) | 345 (39) | 46 (0) |
| The meter, giving up, and stale reports | 72 (1) | 110 (2) | 135 (2) | 36 (1) |
| All of the table but giving up | 36 (0) | 92 (0) | | 19 (0) |
| All of it | 2 (0) | 30 (0) | | 1 (0) |

Neither giving up nor whole packets does much alone: a resend in small pieces into a full buffer is lost like the first.

Three smaller changes followed. With the next picture overdue, an edge is doubted after 85 ms of silence and not 120: on 18 seeds
with kills, gaps over 400 ms went from 13 to 6. On long paths what is given up is also sent twice. And a rate that has hardly been
measured allows for jitter, since two squeezed packets had made 2.5 Mbit/s look like 4.7.

A viewer no longer waits for an empty queue before it leaves a relay, as [even-seats.md](even-seats.md#a-move-as-the-link-falls) had it.
Over 24 seeds that rule left 14 gaps over 300 ms against 23, but three over 400 ms against one.

## On new seeds

Commit 4eaeab8. The other faults are the same file with `drain` replaced.

| | Seeds | Freezes | Longest gap, ms |
|---|---|---|---|
| Drains | 1001 to 1040 | 0 | 443 |
| Kills | the same | 0 | 491 |
| Pauses | the same | 0 | 465 |
| No faults | the same | 0 | 443 |
| `audit-still.toml`, with its five kills | the same | 0 | under 300 |
| The same at 15 frames/s | 1001 to 1020 | 38, all on seed 1003; 40 before | 619 |
| 200 viewers 250 to 300 ms away, on 1.5 to 6 Mbit/s with 1% loss and a base of 0.33; four kills | the same | 0; 8 before | 492 |
| The same without kills | the same | 0 | 389 |

Three runs of real processes (`bench`, on ten cores of a busy 32-core Xeon VM) had none either: drains on seeds 1147648, which had
frozen twice, and 1002, and pauses on 1001. Their longest gaps were 322, 442 and 379 ms. Turns sharp in 150 ms on `swing`, `mobile`
and `failover` stayed within 0.25 points of what they were, either way, on two seeds each.

**What is left is arithmetic.** The longest gaps with kills are all one case: a link falls to three times the base under a keyframe,
and the edge dies as it begins the repair. The queue drains, 85 ms of silence pass, then a round trip of 145 ms, and then the rest
of the keyframe takes 90. One more lost packet would make that a freeze. On seed 1003 a halved keyframe had 191 kB, which takes
550 ms on 3 Mbit/s with no fault at all.

## What failed

- *Both relays sending until the new one has delivered* was not built. It doubles the load just when the link may have fallen, and
  the new relay's first round trip is blind all the same.
- *A faster trickle,* at 0.7 of the link: 26 gaps over 300 ms against 2. A slower one, at 1.2 times the base, was a little worse too.
- *No tiles until a given-up frame is shown* cost 0.9 points of sharp focus, and the gaps were no shorter.
- *Calling a rate measured after three packets.* So early a rate is noisy, and was held against the link for 720 ms: `failover`
  lost 0.1 points of sharp focus. It now takes 100 ms of the link's time.
- *Counting all media as a sign of the edge.* A standby that had taken up an offer then kept a dead edge from being doubted, for
  seconds. Only paths of 250 ms showed it, with 143 freezes in six runs, while the 200 random trials of `make test` passed.
