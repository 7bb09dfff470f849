# Turns: a crowd's votes, and what an idle link is for

**Problem.** After [the learned forecast](turns-by-forecast.md), real processes had up to 2.5% of `snap`'s turns late, 9% of a storm's, and 30% on phones. We suspected the processes.

**That was mostly wrong.** On the same three seeds the simulator had 0.7 to 1.6% of `snap` late, where the processes had 1.0 to 2.5%. A seed draws the tiles' weights, and the seeds of the tuning
had been kind. On four cores of their own, real processes had 0.3% of 1,166 turns late, and the simulator 0.8%. The rest of the gap probably came from running four scenarios at once, which was not tested.

**Method.** Figures are simulated, on scenarios cut to 24 to 385 viewers. Recorded heads start a clock every 8 degrees, to lower the noise. Most changes were judged in two-level designs of 8 to 24 runs
for each scenario, and are given as the change in late turns. Its standard error is 1 to 5%, and on `snap` 5 to 40%. *Phones* is the last cohort of `cliffs`. [Figures](earlier-versions.md#release-03-by-real-processes) has the result on fresh seeds.

## Where the time went

In the last 200 ms before a slow turn became sharp, the link was 1% idle, and 53% (storms) to 71% (`snap`) of it carried just what was needed. So a better order had little left to gain. In the 150 ms before
those it was 16 to 30%. What is left is to know sooner, or to have sent part of it beforehand. A fifth of the link went to a level above the one that was owed.

## The crowd's target

The target was a weighted mean of the turns' ends, which discounted those far from it. Printed over one storm, it was 28 degrees off on one shard and 130 on the other, and took 100 ms to come right.
One small turn to another place has a sure end, so it outweighed ten rough ones, and then made outliers of them.

Now each turn adds the logarithm of its likelihood to 32 sectors of yaw. With 55 viewers on a shard, the median error is 8 degrees 90 ms after the first begins to move. Wider votes, or
votes for the whole half circle that a turn heads into, were no better.

| Percent of a storm's turns late, on two seeds | Before | With votes, and the first form of the changes below |
|---|---|---|
| Seven calls of 55, one storm each | 8.0 | 4.4 |
| One call of 60, ten storms | 7.6 | 5.7, and 4.7 with the target's chains 100 ms more urgent |

A third seed of the first row gained nothing (7.0 and 7.5, of 373 turns). A third of its late turns followed a fall of the link.

## Kept

| Change | Late turns | Cost |
|---|---|---|
| Keyframes that are sent ahead get bursts of their own | `snap` -22%, phones -8%, storms -7% | Egress +3% |
| Their chance goes by yaw and pitch apart, so that few go to the poles | `snap` -13%, 12x6 -7%, 15 frames/s -5% | Egress +3% |
| They are ranked with other optional bytes, and not after all of them | `snap` -42%, phones -5% | `quality` -2% and flicker +16%, so their worth was then cut to a seventh |
| No keyframes of the level above the focus's | Phones -8% for half as many | |
| A lower level bridges the wait for a tile's own, if it saves over half and 90 ms. This replaces falling back on tight links | Phones -8% | |
| A rise waits 1.4 times as long as its keyframes would take | Phones -4% for each doubling | |
| The focus's level ignores parity, and needs 3% more of the link | 12x6 -6%, 15 frames/s -7% for each 2% | 2% more again left viewers at 17.5 Mbit/s a level short |
| A slight doubt about a tile costs it half the priority that it did | -9% | Flicker +5% |
| Tiles that may be looked at may overfill the link, by their chance | -5% | Flicker +3% |
| A tile that the view is leaving loses its urgency | -2% | |
| The forecast is for 60, 230 and 350 ms ahead, not 0, 120 and 350 | -2 to -15% | |
| A tile of little worth is entered only with 120 ms more to spare than it needs to stay | None. **Flicker -25%** | |
| On a roomy link the base leads by the time that it takes | None. **Stall -26%** | |

Together they take 4 to 12% more egress on links of under 25 Mbit/s. A link that carries a focus's keyframes in well under 90 ms is sent none ahead.

## Dropped

| Idea | Late turns |
|---|---|
| Whole chains ahead, not only keyframes | +2%, then -1% |
| Entering at a keyframe a frame later, if that saves more time than it takes | `snap` +42%, storms +16% |
| Counting slivers of the focus together; trusting unsure tiles less, or more | +14%; +13%, +9% |
| Starting a long chain sooner by the time that it takes | Real footage -6%, others up to +8%, and bare +10% |
| An overdue chain before the viewport's cover; no lesser entries meanwhile | +5% and stall +62%; none |
| Parity while the focus has under an RTT in hand | `snap` -9%, 12x6 +6% |
| On a link that often falls, the safe level always first | Phones +4% |
| The judge's own rule for a crowded focus | Phones +14%, 12x6 -4% |
| A tile's levels have their keyframes at different frames | Phones -4%. Not worth changing every recorded trial for |
| Synthetic keyframes half as far apart again | 12x6 -4%, storms +63% |

## What is left

[The next entry](fallback-levels.md) goes on from here.

- **A storm in which a relay dies.** On one seed, viewers of the other relays had 5% of their turns late, and the dead relay's 49%. They get nothing for 110 to 130 ms, which is half of the time that a turn
  leaves, and the standby sends a half-sent keyframe of a tile again. A silence of 45 ms in place of 70 took all from 15.6 to 13.2%. It was not kept, since its false alarms were not measured.
- **Falls.** Turns within 0.7 s of a fall across a level are 60% of the late ones on `swing`, and 20 to 30% elsewhere.
- **Phones on a fixed camera.** A keyframe of the middle level takes 400 ms of 3 Mbit/s, and the tile has its old one for only 230 ms more.
- **The relay's CPU** for these changes was not measured by itself. Booking still has no short path for a burst in which everything fits.
