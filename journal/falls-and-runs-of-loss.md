# Falls, runs of loss and shared links

**The problem.** After [one model of the link](link-model.md), turns were still late wherever the link was the limit, and the stall on LTE had doubled.

**Method.** All figures are simulated, for one call of 40 to 90 viewers, on two to six tuning seeds. None was repeated on fresh seeds. A clock started at every 5 degrees of movement,
so they are not those of the measure. A tenth of a figure is noise. The planner changed meanwhile, so only figures in one row belong together.

| Percent of turns late | In all | After a fall to a third or less | To between that and a half | With no fall |
|---|---|---|---|---|
| Links that swing | 1.0 | 0.7 | 0.2 | 0.2 |
| LTE | 2.8 | 1.7 | 0.2 | 0.5 |
| Far | 9.3 | 2.2 | 1.6 | 4.6 |
| Radio | 4.4 | 1.2 | 0.6 | 2.4 |
| Three on a link | 8.5 | 0.4 | 1.2 | 6.2 |
| 3% lost in runs of five, at 24 frames/s | 8.1 | 0.8 | 1.0 | 5.6 |

## Falls

In the bursts that we read, the estimate followed a deep fall one report after the first sign of it. A lone feed now skips that one burst when packets slip by 4 ms, and presumes losses by the buffer that it has measured.
Without the wait, 10% more turns are late on links that swing and 6% more on LTE, and both stall a fifth more. With all changes, the stall on LTE went from 19 to 11 ms a minute.

A sender that was told the true rate an RTT late could therefore stop only about 10 ms sooner. That is reasoned from the bursts: no such oracle was run.
What goes in that RTT fills the slower link for about 200 ms, and the low level's chains take another 50 to 150, against a playout delay of 260.

| Tried | Late turns |
|---|---|
| Every frame of the focus at the low level too, as urgent as the base | 0.73 to 0.44% after deep falls, but 0.36 to 0.81% without a fall |
| Only that level's reference frames, just behind the focus | From 14% fewer to 5% more, in three trials |
| Holding back a base that has slack while the queue drains | 4% fewer on links that swing, and 4 to 13% on LTE. It delayed the base's repair, and is in e446bacd |
| Leaving a higher level sooner; assuming a buffer of 220 ms; no pause of tiles on a lone link | No change |
| Bursts of 19 or 27 ms, not 22 | 16 to 23% more; up to 10% more |
| A head start of 90 ms for the base, not 60 | 1 to 8% more, with a third less stall |

## Runs of loss

Feedback is lost in runs too. After three reports in a row, the sender took all that they described for lost, and sent it again. A viewer that has seen a run of losses now describes each packet twelve times
for a while, and reports such a run at once. On a lossy path, a tile's last retransmission goes twice, as the base's does. Together these took runs of five from 9.3 to 6.9% late, and busy Wi-Fi from 3.4 to 2.6%.
Parity for runs was not built.

Behind a radio's batches a small burst gives no sample, so a rise took seconds to find. A burst's delay now bounds the capacity from below. Nor do the drops of a fall count toward a policer any longer.
The two took radio from 4.6 to 4.2%, which is within the noise.

The wait after a slip applies only to feeds, and that bound only on paths with jitter. For all senders, each of them made twenty greedy flows share a link less fairly in the one run that tests this.
Those flows fill the buffer either way.

## Far viewers

The playout delay grew with the whole RTT, to hide a failover. It now counts at most 150 ms of it. The age of pictures at p99 fell from about 390 to 292 ms, and `age` and `stall` hold.
That costs up to a point of turns. What it adds to a far viewer's gap at a failover was not measured. Parity groups of 14 or 28 packets were no better than 20.

## Shared links

Three on a link are late mostly because a share a little under the fair one gives a lower level than is owed. A fixed share of 0.34 left 12% late, and so did one of 0.42.
A delay target that goes by the rate took them from 8.7 to 7.4%, but gave eight on a link a sixth more flicker. It is in 5423f75e. A faster controller gained nothing.
Letting the focus fill 95% of the share, with less for spare levels and no idle keyframes, took three from 6.7 to 3.7% and eight from 1.2 to 3.0%. [A few viewers on one link](a-few-on-one-link.md) does that only where the share is large.
