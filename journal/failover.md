# Failover: what a viewer must survive

**Superseded in the viewer** by [a pool of candidates](viewer-failover.md).

Three rounds of work on the viewer's change of relay. The causes that they found are the cases that any design must handle.

## When to doubt a relay

**Problem.** A viewer must turn to its standby within a few hundred milliseconds of a silent death, and must not when
its own link is slow. Both paths share that link, so a false alarm doubles the load just when there is least room.

Figures are from `panorelay sim scenarios/failover.toml` and `panorelay chaos`, in virtual time.

**The budget is larger than it looks.** Frames are shown 270 ms after they could have arrived, so the picture goes on for
that long after a death. Asking after 120 ms of silence gave longest freezes of 169 to 202 ms over that scenario's six
faults. Most of the work was in not asking.

**First version:** ask after 90 ms and a frame of silence, or when no base is finished. Keep asking both, and change over
when the standby is three frames ahead. The scenario passed at once. Of 400 random trials 33 froze, and the timelines
showed why:

| Cause | Remedy |
|---|---|
| A keyframe on its way from the camera looked like a dead edge. Both relays then sent it, and overflowed the link | An idle edge answers reports. Silence now means death, at any frame rate |
| Tiles went on while a base keyframe of a second's worth waited its turn | The base's head start grows with its size |
| After the viewer's own outage, both relays resumed at full rate | A standby that does not answer is polled, not asked |
| A relay that had restarted was on the list to avoid, and there was no other | Avoiding is a preference |
| A sender whose last probe was lost stalled for good | Only data in flight counts as unanswered |
| The second home's trunk measured 10 kbit/s on a 27 Mbit/s uplink: it saw only the gaps left by the first. Made the ingest, it took 2.5 s to recover | It is told the first's rate |

With the first four, and with the judge allowing a restarted camera the time to connect, 10 of 600 froze.

**Tiles after the ingest dies.** The camera first sent the new ingest every track's chain, about 14 frames' worth of the
whole call, and each edge then pulled the same again. The second home usually has all but the last few frames already.
Now whoever is about to be sent a track says what it holds. The median time until sharp again, over the three ingest
faults, fell from 741, 866 and 708 ms to 470, 470 and 187.

**Wrong guesses.**

- That a camera should make a keyframe after an outage. Viewers then got the old chain and the new keyframe, one after
  the other. Dropping the queue and sending the newest chain is quicker.
- That the base is cheap enough to send whole to a new relay. With keyframes seconds apart it held up the live base.
- That `waiting` from a relay shows it to be in reach. It shows one direction, and a viewer stayed for seconds with a
  relay that could not hear it. Only an answer to a report counts.
- That one connection for each ticket is enough. After an outage the new one closed the old just as that recovered.

**What is left** is in `docs/promises.md`: a keyframe that takes most of the 500 ms by itself, at the moment of a fault.

## When a link falls as its viewer changes relay

**Problem.** `scenarios/moves.toml` has 400 viewers, 100 to 150 ms away, on links that are drawn anew every second from 3 to 25
times the base, while relays are drained in turn. Six runs had five freezes, with kills two, and with pauses 39.

**Method.** Freezes are too rare to steer by, so we counted every gap over 300 ms, and read the worst packet by packet: what
entered the link, what it dropped, and what each relay believed. Figures are from `panorelay sim` unless they say otherwise.

### What a fall costs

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
| **A relay that woke from a pause answered the reports in its socket,** and fed viewers that had left it for a second | A report that is 300 ms later than the one before does not show that its viewer is there (`relay/src/freshness.rs`) |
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

A viewer no longer waits for an empty queue before it leaves a relay, as [load-balancing.md](load-balancing.md#a-move-as-the-link-falls) had it.
Over 24 seeds that rule left 14 gaps over 300 ms against 23, but three over 400 ms against one.

### On new seeds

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

### What failed

- *Both relays sending until the new one has delivered* was not built. It doubles the load just when the link may have fallen, and
  the new relay's first round trip is blind all the same.
- *A faster trickle,* at 0.7 of the link: 26 gaps over 300 ms against 2. A slower one, at 1.2 times the base, was a little worse too.
- *No tiles until a given-up frame is shown* cost 0.9 points of sharp focus, and the gaps were no shorter.
- *Calling a rate measured after three packets.* So early a rate is noisy, and was held against the link for 720 ms: `failover`
  lost 0.1 points of sharp focus. It now takes 100 ms of the link's time.
- *Counting all media as a sign of the edge.* A standby that had taken up an offer then kept a dead edge from being doubted, for
  seconds. Only paths of 250 ms showed it, with 143 freezes in six runs, while the 200 random trials of `make test` passed.

## Coming back to a cluster that has changed

**Problem.** Five of 15,000 new [random trials](random-trials.md) froze a far viewer for over 500 ms, all in the same way: its own link, or its
camera's, came back, or the camera restarted, and a relay had failed meanwhile. The clock starts when the link returns. At 140 ms of round trip an old
connection leaves about 330 ms for the keyframe, and a new one 190 less the wait for the next dial.

**Method.** As for [near misses](random-trials.md#finding-rare-freezes-by-their-near-misses), a scratch build redrew the trials and listed every gap over 380 ms. In one kind every camera has an outage
or restarts. In the other every viewer is 100 to 150 ms away and has an outage, seven in ten of them ending near a relay's failure. One such trial holds
about 50 of these outages, where an ordinary one holds about 0.2. Figures are simulated, on a 32-core Xeon VM.

| | Trials | With a gap over 380 ms | Over 500 ms |
|---|---|---|---|
| Cameras, on the seeds that were debugged | 1,500 | 5, then 0 | 4, then 0 |
| Viewers, on seeds that were debugged | 2,500 | 324, then 206 | 62, then 36 |
| Viewers, on new seeds | 2,500, with 125,000 outages | 319, then 221 | 67, then 25 |

"Before" is e8fe256, and "then" d6ca7fc or just before it, with other work on thin links between them. Half way, the first 1,000 seeds showed 24 and then 9, and
new ones only 62 and then 43: that was the price of looking.

### Causes

| What went wrong | What changed |
|---|---|
| A viewer dialled 13 times a second all through an outage, and QUIC repeated each try. When a thin link came back, six handshakes were ahead of the keyframe | Tries get a quarter of the link, and a twentieth for the first 3 s. They stop once both relays have answered |
| Two relays were asked at once, because a standby counted as mute only after 400 ms, and never if it had yet to shake hands | The viewer knows when its own link is out: nothing has come from anyone for a round trip. The standby is then only offered a start |
| A new connection was closed when the old edge answered, but went on sending for a round trip, since a close waits for the stream | It is told to stop first |
| The one new connection led to a relay that was cut off, or to the edge again, and the others had been closed | Every relay that shakes hands is sent a hello, as a *scout*. One is asked. A good one also replaces a dead standby, two round trips sooner than asking the edge would |
| A keyframe was not repeated if the next frame had been begun, which is always so from a still camera | Only retransmissions up to the keyframe count against its repeat |
| After an overflow, the relay resent every lost *copy* of the keyframe, though the first had arrived, and so held up the one packet that mattered | What has arrived once is owed no more |
| The standby was told to stop in the middle of its first frame, since a cut-off edge was "as far" | Not while the edge has been idle since it was asked |
| A relay that had just been reached said that it was alone and had nothing, a millisecond before it had the call | It waits for the call's router first |
| A relay new to the call asked the two best for it, and those were the two that had failed | It asks four |
| A restarted camera tried dead candidates 250 ms apart | Before its first frame it tries the next after 40 ms |
| Its first tiles flooded a thin uplink, and held up the repair of the first keyframe | None go before the first feedback |
| A newcomer came out of an outage at a relay that was cut off, and believed its "no camera" for 15 s, since lost dials counted as relays asked | Only those that answered count |

### A freeze of two seconds, with no fault at all

New seeds for cameras then showed one gap of 2.4 s. A viewer had lost eight packets of a chain, and at that moment the relay itself lacked a later
frame, which the camera had yet to resend. The relay writes off losses that the next frame does not need. It followed that frame's chain to the hole,
did not find the lost units, and forgot them, while their descendants stayed marked as sent. Nothing could be decoded until the next keyframe. A chain
with a hole now needs everything before it. The same could blur a tile. With 1% loss on every link, 4,000 trials then had no gap over 380 ms.

### Repairing what the viewer had

In new trial 40004754 a link came back from 200 ms out at a fifth of its rate. The standby completed the keyframe, but the edge had lost most of its own copy
and repaired that for 650 ms more, ahead of the next frame. A report now says whether the frame before the one due has been shown, and the edge then owes nothing of that chain.

### What did not help

| Tried | Trials over 500 ms |
|---|---|
| Sending the keyframe at 80% of the rate last seen | 9, then 11 of 1,000 |
| Believing that rate only up to five times the base, in place of nine | 31, then 30 of 1,200 |
| Holding a scout back for 35 ms, so that the old edge can answer first | 31 with, 34 without. Telling it to stop does the same for nothing |
| Not taking up an offer if the edge has become a home again | 28, then 32. An edge that was killed and restarted looks the same as one that was paused |
| Asking a scout whenever neither old relay has answered, even while packets are coming | 43, then 54 of 2,500: more double sending |
| One scout only, while the edge is sending | 37 with, 43 without, of 2,500. But its worst gaps were over a second, when that scout was the edge again |

Differences of five or so are noise: any change moves every packet.

### What is left

About one in 5,000 of those far outages still takes over 500 ms to heal, and at most 704 on the new seeds. Nearly all are one of these:

- Both relays failed during the one outage, or the second just as it ended, and a packet of the new handshake was lost.
- The link came back at half the rate that it had, and at three to five times the base, so the keyframe overflowed it.
- The keyframe alone takes over 300 ms, as a whole one from a still camera can (trial 5000001728: 41 kB on 1.07 Mbit/s, and 488 ms).

Two designs would go further, and neither is built. A keyframe sent in a rateless code would make every packet that gets through useful, from
whichever relay, so that floods and double sending would cost nothing. It needs a decoder in the browser. And a handshake of no round trips needs
session state on every relay, which rustls keeps only locally, and which WebTransport does not offer.
