# Congestion control: from arrival times to a fair share

It came in two steps. Each burst measures the link's capacity, which replaced a congestion window. A controller then
finds the sender's share of that capacity.

## Capacity: arrival times, not a congestion window

**Problem.** A relay must know each viewer's rate within a round trip of a change, without filling the link's buffer: a
byte that waits there cannot be taken back when the head turns. It must also know the rate while it is *not* using all
of it, or it never moves up a level.

**Options.**

1. *A stock controller* (CUBIC), reading its window over the round trip as the rate.
2. *Each burst as a probe.* The viewer reports when every packet arrived. Packets that queued behind one another are
   spaced by the link's rate, whatever we chose to send. The sender replays the packets still in flight through a link
   of that rate, and sends the next burst when the modelled queue is nearly empty (`crates/cc`).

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

## A share of the measured capacity

**Problem.** [Bursts measure a link's capacity](#capacity-arrival-times-not-a-congestion-window), and the sender took that for its rate, or half of it beside a
standing queue, however many others there were. Eight colleagues on 48 Mbit/s filled the buffer and lost a tenth of their packets.
A policer passes bursts at the line rate, so its viewer lost a third. Reordering counted as loss, a radio's batches as a faster link,
and a longer route as someone's queue for 30 s.

Figures are from `panorelay sim` with 48 viewers for 40 s (about 850 turns, so a point is noise), and from
`cargo test -p panorelay-lab --test rate_control -- --nocapture`.

| One cohort of `rough.toml`, with the same planner | Turns in 150 ms, before | After | Congestion loss, before | After |
|---|---|---|---|---|
| Eight on one link | 49% | 99% | 11% | 0 |
| Three on a link that swings | 59% | 96% | 4.5% | 0 |
| Policed | 28% | 99% | 34% | 0.3% |
| The route changes | 90% | 99% | 0 | 0 |
| Radio | 76% | 97% | 6.2% | 0.1% |

### The design

The rate is *capacity times share*. GCC and SCReAM search for the rate itself, and take seconds to climb. We know the capacity
within 70 ms of a fall and 160 ms of a rise, so only the share has to be searched for, and it may move slowly. It also stays right
when a shared link swings. Alone on a link the share is 1, and the rate stays within 5% of the truth from 0.3 to 150 Mbit/s.

| Part | From | What it does |
|---|---|---|
| A window of one bandwidth-delay product and a burst | SCReAM, BBR | Bounds the queue at once, so that the share need not hurry |
| A delay target that is higher for a smaller share | NADA, Swift | All who see one queue end at one share |
| Slow start, for tiles only | TCP | A newcomer does not take the whole capacity |
| Draining, when the queue has not been empty for 2 s | BBR's ProbeRTT | A latecomer learns the true base delay |
| Competing: AIMD on loss, up to 0.48 | Copa | Holds its own beside TCP |
| A limit from what passes between dropped tails | BBR's policer model | Exact to a packet, since the bucket is empty at both ends |
| A reordering window | RACK | Zero until reordering is seen |
| Only whole batches are capacity samples | | The first and last batch of a burst are part full |
| A queue that is flat, and stays when we hold back, is a route | | The base delay is measured anew |

### Beside the kernel's TCP

`unshare -rn scripts/beside_tcp.py PANORELAY MBPS FLOW...`: real processes, tbf with 200 ms of buffer, an RTT of 40 ms. One run each,
on a busy 32-core AMD EPYC.

| Flows, in order of starting | Mbit/s | Viewers' share | Queue: median, p95 in ms |
|---|---|---|---|
| A viewer, CUBIC | 3 | 38% | 154, 194 |
| CUBIC, a viewer | 3 | 37% | 152, 194 |
| A viewer, BBR | 3 | 36% | 127, 166 |
| A viewer alone | 3 | 74% | 7, 21 |
| Linux's BBR alone | 3 | (99%) | 84, 100 |
| Four viewers | 20 | 100% | 32, 43 |
| Four of Linux's BBR | 20 | (99%) | 80, 163 |

Before, a viewer kept 39% beside CUBIC, and WebRTC keeps 16%. Stock BBR fills the link as well, with two to twelve times the queue.
In the harness, beside eight CUBIC flows we take 14 to 18%, where we took half.

### What failed

- *The minimum delay of an interval as the signal.* A large flow has more packets, so it sees a lower minimum: 12 ms against 18 on one
  link, and twice the share. The mean is the same for all, but jitter raises it. So it counts up to three times the minimum.
- *Starting at the capacity.* Each newcomer built a queue, and the next took that for the path's length. An office then kept 100 ms of
  queue for good, its first three viewers at 2 Mbit/s and its last at 13. Slow start did more against this than draining.
- *Slow start for the base too* froze trial 4000010624, whose viewer needed a long chain after an outage.
- *Competing whenever a queue lasts.* Our own kind then take one another for downloads and keep the buffer full between them. It now
  takes a queue of 70 ms or a loss at the greatest recent delay, and nobody grows while the queue is draining.
- *Skipping every long gap in a burst* as a pause of the receiver. A radio's batches are all such gaps, and the estimate tripled. Only
  a rare one is skipped.
- *Capacity samples across bursts,* which we had, count other flows' packets as our link's time. Without them `swing` and `mobile`
  were no worse. But under 15 ms of jitter the change detector then fired all the time, so its threshold now follows the noise.

### Firefox

We had guessed coarse timers. They are 1 ms, and do no harm. A log of packet numbers in the page showed runs of exactly ten, always the
*end* of a burst: Firefox queues ten datagrams between its socket and the page, and discards the oldest. On loopback or a LAN a burst
arrives at once, so most of it was lost, the base first. Our test for a shallow buffer looks for lost tails, and missed it.

The page could have said that it is Firefox. Instead the sender notices three long bursts in a row that keep only the same number of last
packets (`receive_queue.rs`), which will also stop applying when Firefox changes. It then paces bursts of half that size, at up to 37 Mbit/s. At
30 frames/s, about one screen in ten had been sharp. Afterwards all but one of some 200 were. `firefox.test.ts` fails without this.

### Left open

- A sender that starts behind a download never sees the whole queue. In the harness it gets 15 to 35%, where one that was there first gets 34 to 38.
- Twenty greedy flows on one link, or four on 2 Mbit/s, still fall into competing at times. They then behave like TCP: a full buffer, 1 to 9%
  loss, and a least share of 0.2 to 0.4. The harness's tests of this, and of a download on a 50 ms buffer, pass with little slack.
- A longer route on a *shared* link counts as a queue until the base delay expires, after 30 s.

### Trials that passed by luck

The pinned trials 9166, 9723, 5000001728 and 5000010209 each froze a viewer on about a third of builds, whatever had changed. To tell a cause from luck, we
ran each with a few harmless variations (`--set cc.max_burst=22.1ms`, and so on) and read the failures burst by burst.

| Cause | Remedy |
|---|---|
| The viewer's meter takes the gap after a full packet for the link's time. A parity packet is full and may end a burst, and a burst's short last packet may be lost. A new relay then started at a seventh of the link | Neither gap is measured |
| Back from an outage of 1.8 s, a viewer needed a keyframe that took 330 ms of its link, and one lost packet was too many | Relays keep the base for 2.8 s, so a small frame of the viewer's own chain goes first |
| Parity was not charged to the relay's egress. When its network card dropped packets, parity grew, and it dropped more | Parity is charged, and stops during lasting loss |
| The controller backed off for those drops, and slowed the keyframe that was already late | A late base may use twice the share. Not twice a policer's rate, which froze trial 7000000020 |
| Back from an outage, a viewer asked the first relay that it reached, which had just been paused, and ignored a second that had answered | It asks the one that has overtaken the other |
| The last packet of a keyframe waited 19 ms for the next burst | It goes with the rest |

All then passed in each variation, but two have little slack. In 9723 the relay's card still overflows while a recorder copies, and 9166 needs
three and a half round trips of 135 ms.

## Radios, offices and a shared policer

Figures are from `panorelay sim` with recorded heads, on one cohort of `rough.toml` at a time.

**A radio's estimate stuck after a rise.** We took the radio's features away one by one: with none, 98.4% of turns were in time, with runs of loss 97.9%,
with batches alone 95.8%, and with all 93.7%. A late turn showed an estimate of 13 Mbit/s on a link of 23. Short bursts span only part-full batches, and those
were averaged in as if they were measurements. They are now lower bounds, summed over all bursts in a batch, and move the estimate half way up: 95.6%.
Longer bursts, or less allowance for the batching, changed nothing.

**An office that changed relay drowned itself.** Each viewer told its new relay the whole link's capacity. The feed now begins slow start from the bitrate of
the tracks that the viewer holds. With eight wandering viewers on each 20 Mbit/s and a drain, turns went from 67% to 90%, and congestion loss from 7% to under 0.5%.

**Shares did not converge.** We had blamed slow convergence. A log of the controllers showed a bias instead: on one link the smallest flow measured a queue of 33 ms
and the largest 29, which cancelled the difference in their targets. Among three flows the queue is often empty, and the largest has the most packets and so the lowest minimum.

| Tried | Least share of eight | Turns with three on a link |
|---|---|---|
| A target that rises 7 ms for each halving of the share | 0.63 to 0.64 | 92.4 to 94.7% |
| The same, by the share that is really used | 0.60 to 0.63 | |
| A target inverse to the share, as in NADA | 0.69 to 0.77 | 89.2 to 93.9% |
| The power 0.7, a lower gain, and the mean queue alone | 0.68 to 0.79 | 95.3 to 96.2% |

The mean alone took a lone viewer under 15 ms of jitter from 88% to 66%, so the last was finished with a bound from the minimum that fades as the share falls. On all of `rough.toml`, with seeds 401 to 403,
its least share was 0.69 to 0.76 and its worst cohort 94.2%. **It is not in use:** see below. Backing off in proportion to heavy loss, and leaving the competing mode on it,
did not keep our own kind from filling a buffer; the first cost us up to half of our share beside CUBIC.

**Jitter tripled the estimate on a thin link.** On a full relay a viewer gets two packets at a time, and two squeezed gaps counted as a rise. The next keyframe then
overflowed a buffer of 60 ms (trial 6061000063). Asking four full packets of any rise brought estimates of over three times the link from 0.11% to 0.014% in that trial.
It is not in use either, so that cause remains.

**Two viewers behind one policer** ([mended later](#freezes-on-shared-links)). Each takes what it gets through for the policer's rate. So the one that is ahead keeps the bucket empty and loses a
few packets, while the other falls to its minimum rate and loses most. In trial 7061000086 its capacity estimate even fell below the base's rate, for a gap of 1.5 s. That is mended,
but gaps of about 600 ms remain. With 40 such pairs on 3.4 to 5 Mbit/s, 100 ms away, a run of 12 s has one in every second to sixth seed.

| Tried | Result |
|---|---|
| Lower the limit when drops outlast it | No change in stalls; a lone flow fails its test |
| AIMD on the limit at the first dropped tails | Stalls of 260 to 400 ms a minute instead of about 500; a lone flow fails its test, and freezes remain |
| Let a late base go at twice the minimum rate | No change in stalls |

**Why two of these were taken back.** Both are in commit 5a8e809, which 69dc026 reverts. Without them the same three seeds have a least share of 0.65, and
three viewers on a link have 92.6 to 94.2% of turns in time and fail the `sharp` guard on two. With them, trial 9723 froze a viewer, and 5000010209 lost 64 saved frames ([since mended](one-bucket-one-queue.md#two-more-from-harmless-variations-and-new-seeds)).
That may be chance. Over six harmless variations (`--set cc.max_burst=22.1ms`, and so on) the second failed once with it and never without, but 9723 failed once with it and *twice without*. We blamed
that viewer's buffer of 60 ms, but it is its relay's network card that drops the keyframe. Seed 2029 of `thin.toml` also came and went with the constants. These want mending before the commit returns.

## Freezes on shared links

Three trials froze a viewer on a shared link. We read each burst by burst, and wrote scenarios that provoke the same. All figures are from `panorelay sim`, with the variants switched in one scratch build.

### Behind a policer

| Trial | What the bursts showed | Remedy |
|---|---|---|
| 7061000086 | Reports prompt bursts, and both viewers report 60 times a second. So one's bursts kept leaving 1 ms after the other's, into an empty bucket, and it lost nearly all | Under a policer's limit a burst is at most 8 ms long, so the pacer times them |
| 7088000845 | One viewer sent at 7 Mbit/s and lost a few packets, too few to measure the policer again. The other was down to 2 Mbit/s, lost a quarter, and needed a keyframe of 127 kB | While a limit holds, dropping one tail in 20 is enough to measure again. It was one in four |

Each cell has the freezes and the gaps over 300 ms, on seeds 1 to 16. *Far* is 40 pairs on 3.4 to 5 Mbit/s, 100 ms away, for 12 s. *Still* is the scenario of
`neither_of_two_viewers_behind_one_policer_starves_the_other`, on 6.3 to 8.4 Mbit/s.

| | Far | Still |
|---|---|---|
| Before | 6, 18 | 24, 76 |
| Bursts of 8 ms | 0, 5 | 10, 58 |
| Bursts of 3 ms, which double a lone viewer's stall | 0, 0 | 14, 73 |
| Bursts of one packet | 8, 29 | 206, 471 |
| Measuring again sooner | 4, 9 | 14, 50 |
| A limit a tenth under the measured rate, which costs a lone viewer 5% of its bytes | 0, 7 | 7, 38 |
| **8 ms, and measuring again sooner** | 0, 0 | 0, 15 |

On 16 new seeds the last went from 2, 12 to 0, 0 and from 23, 73 to 1, 18. It has a price. In the first 12 s behind a policer, turns in time fell from 60.5% to 57.4% for pairs and
from 67.5% to 65.2% for a lone viewer, whose stall rose from 78 to 120 ms a minute. Shares stay unequal: the least is a quarter to a half of the mean.
Letting a late base exceed the limit by half removed most remaining gaps of *still*, for more loss. We left it, as twice the limit once froze trial 7000000020.

### An office whose link falls

Twelve links of eight viewers swing between 3.4 and 25 Mbit/s every 1 to 3 s, 115 ms away, and the busiest relay is killed. After a fall the queue lasts, so a sender takes its neighbours for
downloads. It then *competed* with the share that it had before, which is 1 on a link with room: from 0.05 to 0.48 in one step, and eight did so.
It now takes back only the share that it was using.

| 80 seeds of 10 s | Freezes | Gaps over 300 ms |
|---|---|---|
| Before | 349 | 2,355 |
| **Only the share that was used** | 214 | 1,859 |
| The same, with the mean of that share starting at 1 and not at 0 | 326 | 2,294 |
| And tiles pause at any loss of the base that is 100 ms late, even of a frame that is given up | 176 | 1,657 |

The last mends trial 7088000155, but took `mobile` from 95.6% to 95.2% on two seeds, and was not kept. The second costs a sender that starts behind a download: on 20 Mbit/s it gets 18 to 23%, where it got 25 to 27.

**Most of these freezes remain.** In those that we read, all eight go on sending tiles until news of the loss has crossed a full buffer and an RTT, and the base's repair meets the same buffer.
A feed that starts late also keeps the slow-start limit of the rate that the viewer named, after its capacity has been cut. Lowering that limit made no difference to the freezes once the above was in.
