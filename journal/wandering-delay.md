# A delay that wanders

**The problem.** In [the call of 100,000](an-event-of-100000.md) half of the turns were late, and no scenario showed why. On radio, through a VPN or on a busy host, a path's
delay wanders over tens of milliseconds whatever is sent. With a mean wander of 8 ms, 62% of turns were in time, and with 16 ms 27%. Nine late turns in ten had an estimate that was too low.

The controller took the wander for other flows' queue. A wander also stretches and squeezes each train by its slope, so the change detector kept restarting the capacity.
The [estimator of jitter](link-model.md) saw little of it, since a capacity that follows the slope leaves nothing to catch up.

The design was first taken back, since trials 9166 and 6002271 then froze a viewer, and passed with `cc.wander_gain=0`. We guessed that a full relay's queues passed for wander. That was wrong:
the change had only moved the trials' timing onto [older faults](bugs/five-thin-margins.md).

**Method.** All figures are simulated, for 32 viewers with recorded heads on the links of `swing`, on two or three tuning seeds. That is 1,000 to 1,500 turns, so up to a point is noise.
[The map of links](../docs/dev/links.md) shows the product as it is.

## Telling it from a queue

Each design measures how far a delay typically *falls* within 45 ms. A queue that builds up has no falls. All are in the commit "Try five ways to measure a wandering delay".

| Percent of turns in time | Wander of 4 ms | 8 | 16 | None | Three on a link | Four on a link with 15 ms of jitter |
|---|---|---|---|---|---|---|
| Before | 95.0 | 61.9 | 26.9 | 98.1 | 95.9 | 80.6 |
| By the way forth, less our own queue | 97.2 | 94.4 | 91.9 | 98.6 | 93.8 | 69.9 |
| By the way back, which media do not load | 97.3 | 94.8 | 92.2 | 98.9 | 95.6 | 79.2 |
| The smaller of those two | 97.5 | 94.4 | 90.8 | | | |
| The way back at two lags, to tell wander from jitter | | 94.7 | 92.9 | 98.5 | 95.1 | 79.9 |
| **The smaller, with the way forth counted twice, and jitter's estimator told of the wander** | **97.3** | **96.0** | **93.5** | | | 80.4 |
| An oracle of the wander, with jitter's estimator off | | 96.5 | | | | |

The way forth alone takes neighbours' bursts for wander: three on a link had 2.5 times the flicker. The way back alone would let a rough uplink, which is usual on LTE, blunt a clean way forth.
So both must show it, unless [nobody else is on the link](#on-the-way-forth-alone).

The oracle gains only half a point, so the estimate is not what bounds these figures. Most turns that are still late follow a fall of the link, which shows later through a wander.

## What reads it

The *reach* is about twice the mean wander, and at most 40 ms. It is taken off each packet's queue, and added to the threshold of a change, to the capacity's window and to a burst's expected arrival.
The congestion window believes the capacity's word on when a packet left the bottleneck, as far as the reach can explain its arrival.

| Tried, at 8 and 16 ms | Result |
|---|---|
| A fixed offset in the window, in place of that play | 95.4 against 94.9%, and 95.7 against 96.5% with the oracle. That is noise. The play is kept because it stands no queue by itself |
| Twelve variations of the gains, most by a factor of 1.5 to 2.5 | All within 94.2 to 95.2% and 90.6 to 92.7% |
| A tolerance for each packet's slope in the change detector, or a second, slower detector | No gain. We had expected them to see deep falls sooner |
| A playout delay of 280 ms in place of 260 | 95.1 against 94.9% |
| Letting jitter's estimator ignore the squeeze that the wander explains | 95.5 to 96.0%, and 92.4 to 93.5%. Kept |

Four feeds on one link with 8 ms of wander keep a queue of 38 ms at p95, where they kept 22. Their least share is 0.94, where it was 0.96.
Beside CUBIC such a path leaves us 15 to 25% of the link, where it left 16%, against 37% on a steady one. The cause is not known: allowing for the reach in the tests of a full and of a draining buffer did not change it.

## On the way forth alone

**Partly superseded:** this rule misfired on LTE, and [now reads other signs](one-way-wander.md).

The simulator gave the event's light viewers 97% with the design above, where they had 9%. With real processes and a wandering path between them, they still had 7 to 11%. We first suspected that the wander came before the bottleneck there,
and gave the model that case (`last_hop`). It changed nothing. The real path's routing rule had missed the viewers' unbound socket, so only the way forth wandered. A busy host or a tunnel can do the same.

One packet cannot tell such a delay from neighbours' queue. Nor can backing off, since neighbours take what is given up. But a queue is first in, first out: whatever others send between two of our bursts passes in the gap between them.
Bursts that leave the link hardly any idle time therefore bound what others take. Where that is under a fifth, the way forth's own falls count.

| Percent of turns in time, on two tuning seeds | Light viewers, 8 ms | Full rate, 8 ms | Two on a steady link; least share |
|---|---|---|---|
| The way forth never counts alone | 9 | not run | 95.6 to 96.3; 0.71 to 0.77 |
| It counts where others take under 30% | 98.1 | 96.5 | 87.5; 0.29 |
| Under 20% | 97.2 | 95.3 | 96.4; 0.70 |
| That, doubted whenever a queue exceeds the reach | 97.3 | 81.1 | 96.1; 0.67 |
| **Under 20%, by bursts at least 15 ms apart** | **98.2** | **87.6** | **94.5 to 96.0; 0.63 to 0.79** |
| That, under 15% | 98.1 | 75.6 | 96.2; 0.72 |

The danger is a loop: the larger of two flows takes the other's bursts for wander, sees less queue, and grows. The third row fell into it with two greedy flows (0.64 of a fair share, for 0.95).
Each flow sends once for each report, so close pairs of one's bursts kept falling between the other's. Counting only pairs that span a report's interval cured that, and costs full-rate viewers 8 points on such a path.

On steady links of twice the base, a start, a relay's pauses and another relay's packets then passed for 4 to 15 ms of wander, and a far viewer's gap grew from 456 to 512 ms. Asking that over an eighth of the samples fall did not cure that, though it is kept.
The way forth now counts alone only on a link of over five times the base. A thinner one has few tiles to lose, and needs every millisecond for its base. The figures here are from before those two rules.
With real processes, the 150 light viewers had 95.8% of turns in time, and 95.4% with a steady 8 ms. `age` failed in that run (318 ms), since the judge cannot take a delay that it does not know of for propagation. A second run, with both rules, had 96.6% and every guard.

On the real clip of the hall, with a wander of 8 ms both ways, turns in time went from 51.9 to 93.9% and the viewport from 32.6 to 35.9 dB. Without wander they are 96.5% and 36.2 dB. That is one fresh seed, before [courses](courses.md).
Cameras and trunks were never harmed: with 8 ms on the uplink or between relays, viewers have 98%.

## What an estimate can gain

The sender's capacity was replaced by the link's true rate, on four tuning seeds with about 2,150 turns. No sender can know a change sooner than an RTT after it. The oracle's code was not kept.

| Percent of turns in time | As it is | The true rate, an RTT late | The true rate at once | Aim |
|---|---|---|---|---|
| Links that swing | 98.6 | 98.7 | 99.5 | 99 |
| LTE | 97.3 | 98.3 | 99.4 | 97.5 |
| Links that swing, at RTTs of 150 to 280 ms with 1% of loss | 90.2 | 90.7 | 94.9 | 92 |
| LTE at 100 to 200 ms | 83.1 | 85.8 | 94.5 | |

So no estimator reaches the aims on links that swing, near or far: what is sent in the RTT after a fall makes those turns late. The rest must come from what the planner keeps in reserve, and
[two such designs](falls-and-runs-of-loss.md#falls) cost more than they gained. On LTE a better estimate could still gain one to three points, since that rate changes all the time and not in steps.

## Other cliffs on the map

**An office behind a radio.** With jitter, a train may go on from one burst to the next. On a shared link that counted neighbours' packets as our own time, so a capacity of 50 Mbit/s was measured as 17 to 37,
and the share was then cut as well. We first blamed the estimate of the jitter, and raising that made it worse.

| Trains go on across bursts | Four behind batches of 10 ms | Four with 15 ms of jitter | One with 30 ms of jitter | One behind batches of 20 ms |
|---|---|---|---|---|
| Always | 66.5 | 80.3 | 92.6 | 90.6 |
| Never | 82.9 | 87.1 | 90.3 | 77.0 |
| **Only for a sender that has the link to itself** | **83.5** | **89.8** | 92.5 | 90.7 |

The last is in use. It also raised the least share of four viewers behind batches from 0.40 to 0.68. The least of four greedy feeds gets 0.65 of a fair share, where it got 0.55 and we had hoped for 0.7. Other builds have over 0.7, and the test asks for 0.6.
Their shares are equal, but their capacities are not: they were 60 to 140 Mbit/s on a link of 50. A burst that fits within one batch is never sampled, so an early error stays. That is not mended.

**A congested way back.** Parity was switched on by the least RTT, although a retransmission waits for a report that is behind an upload. It now goes by the way back's present delay.
With 400 ms of queue there, that took turns from 72.3 to 86.4% and the stall from 668 to 175 ms a minute. With 150 ms it took them from 94.3 to 96.2%.

**Policers: built twice, and not kept.** A limit holds for up to a minute once the same rate has been found three times, so a policer whose rate rises is followed late. Flows behind one policer also grow in proportion, and never meet.

| The limit grows | A rate that swings | A steady one; its flicker | Three on a steady one |
|---|---|---|---|
| As it does | 64.0 | 99.2; 1.7 | 89.8 |
| With a hold that is always 3 s | 88.1 | 99.6; 5.4 | 90.5 |
| That, by the same bitrate for every flow | 88.3 | 99.2; 6.3 | 92.6 |
| With a hold that is inverse to the latest changes | 88.4 | 98.8; 4.4 | 92.8 |
| By the same bitrate, with a hold that grows with the time for which the rate has been steady | 86.5 | 99.3; 3.3 | 93.9 |
| In proportion as before, with that hold (66.4 and 99.2; 2.6 before, on the same seeds) | 85.5 | 99.2; 2.7 | not run |

With the last, the least of twenty greedy flows gets 0.52 of a fair share. So it was the equal growth that had starved them, and not the hold.
But a download's full buffer then passed for a steady policer, and the feed had only 0.36 of its link in the ten seconds after the download. It is in the commit "Hold a policer's limit by how long its rate has been steady".
The shorter of that hold and the present one would probably have both merits, and [is now in use](one-way-wander.md#a-policer-whose-rate-swings).

The row before it is in the commit "Tell a wandering delay from a queue", and the next removes it. A full buffer can look like a policer, and with that rule the least of twenty greedy flows got 0.07 of a fair share.
Comparing each rate with the first of its steady run, and not with the last, gave 0.36, but nearby constants gave 0.19. That build also failed two tests of freezes, and we did not find out which of its changes was at fault.
The same commit keeps a viewer's meter from measuring the gap after a dropped tail, which made `age` hold behind a swinging policer in one comparison of two.

**Phones on far LTE** have 79.5% at RTTs of 100 to 200 ms. Three late turns in four follow a fall of the link, or have a link too thin for the level. Only [an oracle](#what-an-estimate-can-gain) was tried for them.
