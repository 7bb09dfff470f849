# One call of 100,000 real viewers

## The question for many machines

One machine of 32 cores carries [at most 20,000 light viewers](at-scale.md#20000-viewers) and their relays. The simulator carries more, but does not charge for what a message makes a relay do.
So: can 100,000 real connections join one call at 5,000 a second, turn at once, lose the call's ingest, and then lose a zone?

**They can join. At the zone's death they collapsed, for two reasons that no smaller run had shown.** With both removed by settings, 12 of the 100,000 froze.
No run of that size was valid, because the machines' network was too slow. The largest valid run had 30,000 viewers, and held every guard.
[Later runs](#a-home-that-is-swamped), with default settings, found and mended a third collapse. None of those was valid at over 300 viewers.
[A prompt home](a-prompt-home.md) goes on from there.

## The set-up

`scenarios/cluster/event.toml` ran by `scripts/machines.py`, with release builds, TLS, tokens and three members of etcd. The call had 32 tiles at 15 frames/s and 0.6 Mbit/s, and was recorded.
Viewers had links of 0.3 to 0.4 Mbit/s, and sent their gaze 20 times a second. Those rates were chosen so that 300 simulated viewers hold every guard, with 94.6% of turns in time and 69% of the storm's.

Each relay had three shards on a virtual machine of five cores, and each driver one of four. Such machines differ in speed by up to a factor of two. Their network was a tunnel in software, which took 1.5 cores of each.

The first plan counted 30 packets a second for a viewer. A rehearsal with 5,000 showed 85, since a viewer reports within 20 ms of each packet, however seldom its gaze is read.
Fewer frames or bits changed little. *Fewer reports* below means `failover.max_feedback_delay` and `failover.report_interval` at 55 ms, which leaves 62.

Viewers' logs would have been over 10 GB, so each driver now judges its own.

## Every run

Each row is one run, and each admitted all its viewers. The first had 120 relays and 120 drivers, and the others 138 and 113.

| Viewers | Settings | Driver late at p99 | Join p99, less 3 RTT | Turns in 150 ms | Longest freeze: at the ingest's death | In all | Freezes of over 500 ms |
|---|---|---|---|---|---|---|---|
| 100,000 | Defaults | 29 ms: void | 763 ms | 23% | 8.4 s | 19 s | 378,101 |
| 100,000 | Fewer reports | 506 ms: void | 579 ms | 43% | 344 ms | 7.6 s | 605,747 |
| **30,000** | Defaults | 3.2 ms | 489 ms | 91.5% | 201 ms | 396 ms | **0** |
| 100,000 | Fewer reports, and `admission.answer_timeout=5000ms` | 7.9 ms: void | 619 ms | 49% | 463 ms | 1.6 s | 40,279 |
| 100,000 | Those, and `session.move_interval=40ms` | 8.0 ms: void | 614 ms | 55% | 418 ms | 2.4 s | **12** |

No run lost a saved frame. In the second, two relays had been stopped before their sync logs were fetched, so `saved_early` could not be judged. It was 0 in the others.
The last run failed `age`, `sharp` and `fair`. Its twelve freezes were not traced.

## The collapse

Our first guess was that the tunnels were full. With a third fewer packets on each relay's machine the collapse was the same, to the second.

A zone's death leaves two thirds of all viewers without a standby. Each shard let 250 ask in a second, which is 69,000 for the 92 surviving relays. One shard of the new ingest answers them all, at about 50 µs each.

1. **That shard fell behind,** and with it the base. The camera then swapped its homes twice a second, and the requests followed.
2. **An edge that had no answer after 400 ms assigned the standby itself.** It knows only the homes, its parents and the call's best few relays. So those got the handshakes of the whole call: their memory grew by 30 to 50 MiB a second, where an ordinary relay's grew by 12.

The fourth run removed the second cause, and the call recovered after 7 s. The fifth also held the requests to 6,900 a second. The ingest's shard was then 72% busy at most, and the camera kept its homes.

## The fix

[Partners](a-million-seats.md#standbys) have since replaced this.

`router/standbys.rs` does both for calls of over about 10,000 viewers, and nothing for smaller ones. A relay estimates the call's size from its own seats. It queues requests for standbys, and passes them on at its share of 10,000 a second.
Here that is 72 a second for each relay, where the fifth run had 75. The homes get 5 s to answer. Requests for an edge are not held back.

**That code has not run on many machines.** A test in `trees.rs` holds it to those figures. Its price is that the last of 100,000 viewers has a new standby only 10 s after a zone's death.

| Not built | Why |
|---|---|
| The same settings for every call | A small call's viewers need their way out of a cut-off relay within a second |
| Standbys by the block, as for newcomers | It would end the wait, and is the better design. It changes the protocol between relays |
| An edge picks any member as the standby | It knows neither their loads nor which have died |

## What else the runs showed

- **Turns were late before any fault.** A round trip between two relays' machines took 3 ms without load, and 17 ms at 100,000 viewers, with 40 at p90. The base takes the faster of two paths, and sets the viewer's clock. Tiles take one, and came 40 ms after it, against 22 in the simulator.
  That is the likely reason, since the same cluster had 91.5% of turns in time with 30,000. It has not been proved.
- **A slow machine collects standbys.** In the first run viewers left one until it had 196, where the median relay had 806. It then seemed the lightest, and was given 3,311 standbys.
- A relay with 725 viewers and as many standbys used 0.85 of a core and 140 MiB. A new second home took about 0.2 s of CPU and 30 MiB to learn all seats.

## A home that is swamped

The runs above were before partners and the ledger's steps. These came after, with a minute more after the zone's death. Each row is one run of a plain release build. [Where the time went](where-the-time-went-before-deferral.md) takes the fifth apart.
*Prompt* viewers are those whose own driver was at most 10 ms late at p99. No run lost a saved frame, or called one saved early.

| | Viewers | Relays × cores; drivers | Code | Driver late at p99 | Turns in time, %: all; prompt | Freezes in all | Prompt viewers who froze at the zone's death | Their last standby, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 6,900, for 56 s | 9 × 8; 8 | Before | 5.3 ms: void | 86.7 | 3 | None | 4.8 |
| 2 | **300** | 9 × 8; 8 | Before | 3.6 ms | 93.4 | **0** | None | 2.8 |
| 3 | 100,000 | 270 × 3; 227 | Before | 104 ms: void | 4.7 | 3,314,458 | It had collapsed | |
| 4 | 100,000 | 270 × 4; 227 | Requests and dials paced | 375 ms: void | 86.6; 89.0 | 43,009 | 21,969 of 78,906, for up to 1.5 s | 5.0 |
| 5 | 100,000 | 270 × 4; 186 | That, with today's pace | 656 ms: void | 85.0; 88.1 | 12,312 | **168 of 67,755, for up to 0.8 s** | 4.4 |
| 6 | 40,000 | 138 × 3; 111 | The same | 13.7 ms: void | 89.8; 92.1 | 1,727 | 14 of 30,249, for up to 0.6 s | 4.5 |
| 7 | 12,000 | 27 × 4; 14 | The same | 30 ms: void | 86.6; 92.7 | 21,819 | None of 11,143 | 3.4 |
| 8 | 9,000 | 27 × 4; 11 | The same | 13.1 ms: void | 90.6; 92.7 | 689 | None of 7,364 | 3.3 |

All joined, but for 5,757 in the third run. Runs 3 to 6 joined at 5,000 a second, and the last two at 1,000. Only in runs 2, 5 and 7 was the relay that died at 32 s a home, since cameras had moved by themselves in the others.
In those three no prompt viewer froze at its death. From the fifth run on, today's pace was given by `--set`. In the last two runs, one driver of each made the run void.

**The third run collapsed before any fault,** at 75,000 viewers. The camera changed its homes in the middle of the rush, and the call never came back.

1. The new ingest was dialled by 270 relays at once, and fell behind. So their requests for blocks went unanswered.
2. Each newcomer was then passed to both homes singly, where it costs a search of all relays. One that had no answer after 400 ms asked again, so the requests grew with the queue.
3. Both homes' sockets held seconds of packets, with the camera's among them. The camera replaced those homes, and their successors fared the same. Viewers then dialled every relay.

The shards' time and the sockets' drops were measured, and the loop was read from the code. On one machine, 270 relays and a rush of short stays collapsed too, with the search at the top of the homes' profile. That machine was overloaded itself.

**The fix** is [`admission/manners.rs`](../crates/relay/src/admission/manners.rs). In a call of over 2,000, each relay keeps to its share of what a home can do.

| Change | By itself, among scripted relays |
|---|---|
| All relays together pass on 1,000 requests a second. Other newcomers wait for blocks | With 3,000 newcomers and no answers, a home handles 3,177 messages in 0.7 s, where it handled 16,115 |
| 32 relays dial a new home at once, and the others one every 4 ms | Among 150, at most 53 new connections in 100 ms, where there were 209 |
| A home with many links looks at its waiting requests less often | Not measured |

The fourth run had those, and a core more for each relay, so it does not tell the two apart. Its camera changed homes in the rush too, and nobody was refused.
At the zone's death, though, the surviving home got 100,000 changes of seats a second beside its own viewers' handshakes, and the camera changed homes nine times in 4 s.
The fifth run had 30,000 a second and a dial every 8 ms, which became the defaults. Those two were changed together. The camera changed homes four times in a second.

**The price.** Among 270 relays the last reaches a new home after 1.9 s, and has only one tree until then. If both homes are new, its viewers wait as long.
A new ingest learns the seats of 15,000 viewers a second, where it learned 50,000, and admits nobody to a call with a limit meanwhile. Those figures are calculated.

| Wrong guess | What was seen |
|---|---|
| Larger machines would keep drivers on time | Lateness follows what the host steals, on eight cores as on three |
| So would leaving out the drivers that were late before, or running them ahead of the tunnel | Runs 5 and 8 did the first, and 6 to 8 the second |
| A new home's handshakes are mostly cryptography | On loopback about 45% of its time went to reading padding, probably of the probes for a larger MTU. That was [mended later](a-prompt-home.md#padding) |
