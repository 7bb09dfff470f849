# Prices for turns, for flicker, and for the planner's own CPU

**Problem.** The planner of a322ce73 had about 82% of a random storm's turns in time, and took 22% of a relay. The encoder's new cadence of keyframes then mended most of the turns, but raised the flicker on the hall's `swing` from 1.6 to 2.1 a minute, which is not allowed.

**Method.** All figures are simulated, with 60 viewers and recorded heads. Constants were judged on seeds 101 to 105, in two-level designs of 32 or 64 runs in which 12 to 24 of them vary at once.
That gives each effect to about 0.4 points of a storm's turns, 0.12 of other turns, 0.02 dB and 0.05 of flicker. Effects are of the drafts of the time, so they do not add up.

## Together

Seeds are the fresh 2001 to 2004. Cells are turns in time with the worst seed, viewport PSNR, its 5th percentile, and flicker. `dense` and `random` count only the turns of storms.

| | a322ce73 | Its planner, with the new encoder | Now | Aim |
|---|---|---|---|---|
| Hall, `dense` | 83.1 (79.5), 36.73, 29.80, 1.83 | 95.0 (92.5), 36.98, 29.98, 2.08 | 95.2 (92.1), 36.94, 30.10, 1.46 | 95: met |
| Hall, `random` | 81.8 (72.4), 36.50, 29.54, 1.80 | 92.7 (90.4), 36.64, 29.70, 1.99 | 92.7 (89.7), 36.64, 29.68, 1.51 | |
| Hall, `swing` | 96.9 (96.5), 37.58, 30.30, 1.79 | 98.2 (97.6), 37.71, 30.41, 1.84 | 98.2 (97.8), 37.74, 30.43, 1.55 | 98.5: **missed** |
| Its p99, ms | 564 | 345 | 359 | 300: **missed** |
| `lean`, `random` | 82.9 (79.8), 32.94, 25.99, 2.15 | 87.4 (78.8), 33.03, 26.23, 2.59 | 88.3 (79.1), 32.94, 26.27, 1.75 | 93: **missed** |
| `lean`, `swing` | 96.1 (95.7), 33.55, 26.69, 2.30 | 97.6 (96.7), 33.62, 26.89, 2.41 | 97.8 (97.1), 33.59, 26.95, 1.82 | |

**The turns are the encoder's gain.** With the old chains a draft of these prices gave the hall's `dense` 3 points and `lean`'s `random` 2 to 4. With the new ones that was spent on flicker, which is a sixth to a third lower.
It has costs. The hall's stall rises from 2 to 5 ms a minute, and the p99 of `random` from 519 to 815 ms on the hall. On `lean`, one seed of four has over 1% of its storms' turns never sharp, as two had in a322ce73.
On tuning seeds, the 5th percentile of `swing` is 0.04 dB below a322ce73's on `park` and `cliff`, and 0.2 on the tripod. Their storms lose up to 0.18 dB of mean PSNR.
Under a budget of 6.5 Mbit/s at 8K, on two fresh seeds, the hall's turns rise from 97.3 to 99.1% and `lean`'s from 93.9 to 97.1. But `lean`'s mean PSNR falls by 0.22 dB there, which is just over the 0.2 allowed.

## Each change by itself

| Change | Gain | Cost |
|---|---|---|
| The first pictures after a fast turn count 15 times more (`first_boost`) | Storms +3.5 points at 20 times, with old chains. From 12 to 24 times, none with new ones | From 30 times on, turns fall again |
| Lateness costs four times as much (`wall`) | With that boost, +0.5 to +0.9 | At 24 times, flicker +0.3 to +0.6 |
| In and after a turn, 80% of the link is counted on (`turn_fill`) | The hall's `dense` +0.8, and a fifth less stall, in a draft that did so always | Flicker +0.1 in that draft |
| The crowd's target does not count for a view that is on its way there | The hall's `dense` +1.3, and +0.07 dB at the 5th percentile | |
| For the others it counts three times more at first (`target_boost`) | +0.5 with old chains, and none with new | |
| A moving view's next half second counts more (`moving_boost`), and its changes of level less | `swing` +0.4 on the hall and +1.4 on `park`, with old chains | Flicker +0.1 |
| The later view is cut off two spreads beyond its edge, and its spread is 13 degrees and not 8 | Half as many tiles in a plan. The cut alone gives +0.17 dB | The cut alone costs a point of storms, which the spread gives back with most of that picture |
| A leg also sends the frames after an ancestor that can still be shown | Flicker -0.05 on the hall, and -0.2 to -0.4 on `lean` | |
| A lower level goes on beside any rise with under 200 ms to spare | Flicker -0.2 | |
| Holes cost more (`hole`, `bare`) | Flicker -0.17, and +0.12 dB at a storm's 5th percentile | |
| The link's time and a rise on an unsteady link cost more | Flicker about -0.2 | About 0.2 dB |

**The crowd's target had been harming those whom it should help.** It took up to 95% of the weight of all pictures from 300 ms on, and with it the boost after a turn. We noticed because believing the target sooner cost 2.4 points.

**An existing test found the blip.** With dearer holes, a tile showed `111131333`: the reference frame of its chain came in time by itself. It had always been possible, and was a good part of `lean`'s flicker.

## What failed

| Idea | Result |
|---|---|
| Each plan in a turn starts from nothing, with more annealing | +2 alone on `lean`, and nothing beside the boost |
| More weight still on the first pictures, or on the focus | -0.7 to -1.1 points. The plan buys frames that then come too late |
| A margin of 55 ms, or 20 more in turns | -2 points each, and with the first, flicker +0.7 |
| A leg with a large unit keeps its true deadline; the focus goes ahead of other tiles | Noise, for up to 0.15 dB at the 5th percentile |
| The viewport is boosted too; a viewer is jumpy for 2 s and not 6 | -0.4 to -0.7 |
| The future is discounted less | +0.1 dB, but a budget's room for a burst was spent on the mean rate |

## The guards

With 8 decoders, every guard held on `random` and `mobile` of eight clips, on one fresh seed.

**`storm` still fails in some runs:** in one of four of the hall's `dense`, by a hair, where a322ce73 reached 1.50 of the 1.5 allowed. We read the ten storms of a run that reached 1.47, with the old chains and prices.
Each peak came 0.6 to 1.9 s after the turn. Links had been 85 to 89% full, and in the peak's 100 ms viewers completed 1.0 to 1.15 times what their links carry, two fifths or more of it keyframes.
Everybody watches the same tiles then, and a unit counts whole at its last byte. So the peak is full links, keyframes that end together, and the drift of 60 links' sum.
Only a cap that is made for this limit would hold it, or bytes that are sent to raise the mean. We built neither.

**`stall`** was reported to fail on one noisy clip with the first draft of the boost. We do not have that clip, and could not make it fail: in about 400 runs the worst was 58 ms a minute, of 100 allowed.
Stall does rise wherever a plan fills the link to the last moment, which is why the boost is smaller than that draft's and `turn_fill` exists. On narrow clips it is about a tenth above a322ce73's.

## The CPU of planning

`perf` on a real relay of a322ce73, with 200 viewers of the hall, gave the planner 22%: the search 9, the bytes of each track 5.5, the lens 2.4, the gaze's network 1.1, and building plans the rest.
A viewer has 16 plans a second. These counts are exact, and are of the hall's `swing` on seed 101.

| For each plan | a322ce73 | Now | Now, with that change undone |
|---|---|---|---|
| Tiles, each with three tracks to size up | 19.7 | 10.5 | |
| Searches that mend the last plan | 34.5 | 14.7 | 16.8, if any saving calls for another sweep |
| Searches from nothing | 14.5 | 5.6 | 8.0, if a calm viewer has them every 500 ms and not 2 s |
| Legs that each burst looks at | 22.9 | 16.0 | |

- **One search takes a fifth less time,** 355 ns and not 455 in a loop of its own. It carries a way's cost and priced load as one number, and works out origins only for a course that is traced back.
- **The cache keeps each chain's bytes,** so a chain of which the viewer has nothing, or only the keyframe, is not walked. Those walks were 2% of a relay. The network skips its units that are off. Neither changed a simulation's figures, and neither was timed alone.
- **A wrong guess:** that most tiles have no course, and could sleep. Of 19.7, 16.4 had one, since the heavy tails of the later view gave every tile near it a low level two seconds ahead. Cutting the tails was the larger gain.
- **Another:** that AVX2 would help. The same code compiled for it was no faster, and 13% faster with AVX-512.
- **Keeping the tiles' weights between plans,** while far tiles sleep, cost 0.08 of flicker and 0.02 dB. It is commit cef3a1da, and the next one removes it.

[A whole relay gained 4 to 8%](three-thousand-viewers.md#viewers-a-core), where we had expected 11.

## What stands in the way

The hall's `swing` stayed between 97.9 and 98.4% whatever the prices. Its limit is 98.1% if the gaze is known only at the stop, and 99.2% if 100 ms sooner.
On `lean`, storms differ by 15 points from seed to seed and by two at most from price to price. In the worst, some turns never come 2 dB above the rival at all.
