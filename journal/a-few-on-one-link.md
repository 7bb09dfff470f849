# A few viewers on one link

**The problem.** With three viewers on a link, 8% of turns were late, against 1% for a viewer who has a third of that link alone. No scenario had two on a link. When we tried it, 12% were late.

**Method.** All figures are simulated, for one call of 40 to 64 viewers with recorded heads, as the mean of three tuning seeds. A tenth of a figure is noise. [Figures](earlier-versions.md#release-03-by-real-processes) has those of real processes on fresh seeds.

## What the shares did

We printed each feed's share three times a second.

- Unequal shares took over ten seconds to meet, since the delay target differs by only 7 ms between one share and its half. Every join and every migration made them unequal again.
- Of two feeds, the larger noticed the other only now and then. Otherwise it went by the least queue, and the smaller by the mean. So it kept twice the share for good.
- The shares of three fell to 0.25 whenever all sent keyframes. The planner's margin for a level is 4%, so the focus lost its level for a second or two.

## What was tried

| Percent of turns late | Two | Three | Eight |
|---|---|---|---|
| Before | 11.8 | 8.3 | 2.2 |
| The focus and spare levels may fill 95% of a share | | 6.7 | 5.1 |
| The focus's level goes by 1.2 shares (the *claim*) | | 4.9 | 4.3 |
| A claim of 1.1 to 1.25, with 15 to 20% less for all else | | 5.8 | |
| A feed whose focus lacks much may send at up to twice its share; for three, with a claim of 1.25 | | 5.3 to 5.8 | 2.0 to 2.4 |
| With a queue, every share drifts toward a fifth | | 8.9 | 3.1 |
| That, with the claim | | 3.8 | |
| Only shares over a fifth drift (the *decay*, 0.03), and only they have the claim | | 4.0 | 2.1 |
| A decay of 0.06 and a claim of 1.35, and a feed with under five times the base yields only to congestion | 13.9 | 3.4 | 2.1 |
| Every link counts as shared; no decay; a claim of 1.35 for two, else 1.2 | 3.4 | 5.8 | 2.3 |
| Other flows are remembered for 10 s; a decay of 0.025; a claim of 1.25 | 3.4 | 3.4 | 2.2 |
| **The same with a decay of 0.017** | **2.0** | **3.8** | |

We had expected most from lending a turning viewer more of the link, and it gained nothing: the late turns were waiting for a level, not for bytes.

The decay leaves some of the link idle. Two viewers receive 5% fewer bytes, and their `quality` fell from 61.6 to 60.4%. That of three rose from 63.1 to 64.7%. The least share of two rose from 0.61 to 0.81 of the mean.
On busy Wi-Fi, a lone feed whose jitter was underestimated decayed too, and 7.5% of its turns were late in place of 3.1. So only a queue beyond the path's jitter counts.

Eight on a link gain nothing. Their shares add up to 1.2, so some take the middle level on 6 Mbit/s, which only just carries it. Counting a small share as a tenth less gave 1.5 to 2.0%.
We left that out: it suits that one rate, and would cost eight on a link a quarter faster the level that it affords.

## Radio

With its batches and reordering taken away, the radio link has 1.5% of turns late in place of 4.6. Without its losses it has 2.8%. Behind batches, a deep fall shows in the estimate after 130 to 170 ms, and a rise after up to a second.
A lower threshold for a change, a shorter mean and a lower estimate of the jitter gave 4.2 to 4.3% and up to 40% less stall. But the estimate then strayed by 13% behind batches of 16 ms, so nothing was changed.

## Rules that seemed to earn nothing

Each was switched off alone, for 30 runs of 40 viewers on thin links, most of them shared, with a relay killed.

| Switched off | Gaps of over 300 ms | Stall, ms a minute |
|---|---|---|
| Nothing | 15 | 426 |
| `cc.newcomer_wait` | 25 | 546 |
| `cc.essential_compete_after` | 21 | 509 |
| `cc.min_overload` | 15 | 502 |
| `recovery.young_pause` | 17, one a freeze | 451 |
| `cc.lossy_queue_weight`, `crowded_queue`, `crowded_backoff`, `scarce_rate`, `urgent_policed_gain` or `small_flow_bias` | 14 to 17 | 379 to 431 |

All were kept. Without the last six together, eight who join a link of twice their bases had 21 such gaps in place of 13. Without `lossy_queue_weight`, `scarce_rate` and `compete_start_growth`,
a feed that starts beside a download got 9% of the link. Only `scarce_rate` showed no use in any of these runs.
