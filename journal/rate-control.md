# Rate control: arrival times, not a congestion window

**Problem.** A relay must know each viewer's rate within a round trip of a change, without filling the link's buffer: a
byte that waits there cannot be taken back when the head turns. It must also know the rate while it is *not* using all
of it, or it never moves up a level.

**Options.**

1. *A stock controller* (CUBIC), reading its window over the round trip as the rate.
2. *Each burst as a probe.* The viewer reports when every packet arrived. Packets that queued behind one another are
   spaced by the link's rate, whatever we chose to send. The sender replays the packets still in flight through a link
   of that rate, and sends the next burst when the modelled queue is nearly empty (`crates/core/src/hop`).

Both send greedily over the lab's link (40 ms round trip, 3 ms of jitter, 200 ms buffer unless stated), in virtual
time. CUBIC is the window of RFC 9438, written out in the test.
`cargo test -p panorelay-lab --test rate_control -- --nocapture`

| | Bursts | CUBIC |
|---|---|---|
| Time to see 25 Mbit/s fall to 15 / 8 / 3 | 85 / 68 / 68 ms | 205 / 530 / 1,510 ms |
| Time to see 3 rise to 25 | 187 ms | 3,052 ms |
| Carried, of 20 Mbit/s, at 3% loss in runs of 3 | 19.0 | 3.1 |
| Queue at p95 in a 2 s buffer (both carry 9.8 of 10) | 22 ms | 2,001 ms |
| Carried, of 20, through an 8 ms buffer | 19.3 | 18.6 |
| Share beside a CUBIC download, buffers of 50 / 200 / 1,000 ms | 61 / 52 / 46% | 37 / 46 / 52% |

**Chosen:** bursts. Since the core then does its own pacing and loss recovery, the simulator runs the real algorithm
and needs no model of QUIC's.

**What failed on the way.**

- *Beside a download we got 1 to 3% of the link.* The sender took the download's queue for its own and waited for it to
  drain. Now a queue that stands for 700 ms is taken to be someone else's: we pace at half the link's rate whatever
  the delay, and measure only within bursts, where no foreign packet can lie between two of ours.
- *And we stayed there after the download ended.* At a low estimate a burst was one packet, one packet has no spacing,
  and so the estimate could never rise. A burst is now at least two packets.
- *An 8 ms buffer halved the throughput* (9.4 of 20), because a burst is 22 ms long. Random loss falls anywhere in a
  burst and overflow only on its tail, so the two halves' loss rates are compared and bursts shrink when they differ.
- *A sender that started into a full buffer stayed too fast for over a second.* It took the queue for the path's own
  delay, and too few packets of a burst got through to be measured. On real machines that froze 2 of 3,000 viewers
  whose link fell just as they changed relay. Heavy loss in several runs now sets the estimate to what came through:
  from 821 ms to 429 at 0.3 Mbit/s.

Half is a fair share beside one download and too much beside ten. [A congestion controller](congestion-control.md) has
since replaced that rule, and measures radios that deliver in batches.
