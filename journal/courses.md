# Courses: planning the next two seconds by their real bytes

**Problem.** [Pricing tiles](pricing-tiles.md) left a third of a storm's turns late, doubled the flicker, stalled narrow clips on LTE, and never used 23% of its bytes.
Keyframes are a third of all bytes sent, and entering a tile costs about 0.75 s of its track. That planner chose levels by mean bitrates, so it could not see either.
In one late turn that we read, it sent three levels of one tile and two of the next within 200 ms.

**Decided.** A tile's *course* is its level in each of the next 62 frames, in 16 slots. The plan is the set of courses that costs least (`plan/course/`):

- the logarithms of the viewport's and the focus's errors, weighted by the forecast, and more so just after a fast turn;
- each fall or rise in a resting view;
- the link's time, by the square of the delay that the bytes due by each slot cause, and steeply beyond the deadline.

Bytes are exact for the frames that the relay has, and the next keyframe is expected after the last interval. Each tile's course is found by the Viterbi algorithm, given the others'.
The scheduler sends the courses by deadline, with no booking. Lasting and first levels, their requests and `allocation.rs` are gone. They were last in 605af8db.

All figures are simulated, with the encoder of 605af8db and 60 viewers. *Storms* has five storms in a run, where `storm` has three. Three points of a storm's turns, one of other turns and a sixth of the flicker are noise.

## Together

Each cell has 605af8db and then courses, on the fresh seed 701. The second also has the congestion control that came between them.
**The gain is in the picture and the bytes. Turns in time did not move beyond the noise,** but for the tripod's storms, and `park`'s 5th percentile on `mobile` fell.

| Clip | Scenario | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Mbit/s | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|
| hall | swing | 95.3, 94.9 | 98.2, 97.8 | 36.76, 37.60 | 30.00, 30.49 | 11.91, 11.66 | 22.8, 17.2 | 2.88, 2.74 |  |
| hall | mobile | 97.5, 97.0 | 99.1, 98.6 | 32.56, 33.11 | 28.80, 28.76 | 6.01, 5.93 | 26.6, 19.9 | 4.19, 3.21 |  |
| hall | snap | 94.8, 94.9 | 97.6, 98.5 | 39.19, 40.64 | 34.46, 35.46 | 20.25, 19.85 | 34.8, 28.6 | 0.21, 0.07 |  |
| hall | storm | 66.1, 64.9 | 81.6, 86.2 | 35.97, 36.82 | 28.83, 29.65 | 12.20, 11.96 | 27.8, 21.9 | 2.69, 2.73 |  |
| park | swing | 81.4, 81.6 | 95.2, 95.4 | 35.42, 35.72 | 29.74, 30.05 | 1.40, 1.32 | 19.2, 15.1 | 5.33, 3.50 |  |
| park | mobile | 73.7, 72.1 | 88.8, 86.3 | 32.66, 32.74 | 26.99, 26.24 | 0.74, 0.71 | 20.0, 16.1 | 11.02, 10.95 | stall, none |
| park | snap | 76.4, 76.5 | 96.3, 97.5 | 37.40, 37.74 | 34.00, 34.26 | 2.43, 2.26 | 31.7, 27.5 | 0.65, 0.06 |  |
| park | storm | 73.0, 76.4 | 80.5, 89.1 | 35.23, 35.54 | 29.22, 29.59 | 1.45, 1.38 | 25.2, 21.0 | 4.32, 3.62 |  |
| tripod | swing | 95.3, 95.2 | 97.3, 97.5 | 49.53, 49.87 | 42.34, 43.36 | 1.31, 1.22 | 28.0, 22.5 | 4.08, 3.28 |  |
| tripod | mobile | 85.1, 87.0 | 90.7, 92.4 | 46.23, 46.71 | 38.88, 40.17 | 0.72, 0.70 | 27.0, 24.5 | 10.38, 8.58 | stall, none |
| tripod | snap | 99.5, 99.6 | 99.6, 99.6 | 51.20, 51.32 | 48.25, 48.90 | 2.44, 1.96 | 45.9, 33.3 | 0.13, 0.02 |  |
| tripod | storm | 83.3, 92.0 | 85.1, 93.7 | 48.94, 49.37 | 41.06, 42.26 | 1.41, 1.29 | 31.7, 25.8 | 3.91, 3.16 | storm, storm |
| cliff | swing | 84.6, 84.1 | 97.2, 97.4 | 35.64, 35.84 | 27.43, 27.55 | 2.10, 1.96 | 24.0, 19.0 | 5.46, 3.58 |  |
| cliff | mobile | 90.2, 88.2 | 96.8, 95.7 | 33.42, 33.60 | 26.13, 26.01 | 1.11, 1.05 | 23.8, 18.8 | 8.30, 6.93 |  |
| cliff | snap | 83.0, 81.7 | 96.9, 96.3 | 37.63, 37.84 | 30.37, 30.47 | 3.68, 3.35 | 38.6, 33.2 | 0.82, 0.24 |  |
| cliff | storm | 77.6, 75.9 | 91.4, 95.4 | 36.83, 37.05 | 28.32, 28.43 | 2.19, 2.04 | 32.0, 27.4 | 4.29, 2.56 |  |
| lean | mobile | 92.4, 91.4 | 96.5, 94.3 | 29.13, 29.41 | 24.12, 24.03 | 0.75, 0.72 | 23.5, 18.1 | 8.94, 9.52 |  |
| hall | swing, 8 decoders | 95.3, 94.4 | 96.9, 96.5 | 36.29, 37.22 | 29.44, 30.10 | 11.92, 11.62 | 23.2, 17.7 | 3.59, 2.85 |  |
| hall | swing, 6.5 Mbit/s | 93.5, 95.7 | 99.6, 99.6 | 33.42, 34.15 | 30.04, 30.34 | 5.45, 5.31 | 17.0, 12.4 | 3.57, 1.55 |  |

On seed 702 the hall's `swing` had 97.8 and 97.4%, its `storm` 71.5 and 66.5%, `lean`'s `storm` 65.4 and 72.6%, and `park`'s `mobile` 76.6 and 74.1%, with the same gains in PSNR.
Over seeds 101 to 103 the hall's `storm` had 65.0 and 66.4%. With `prices.ahead_s=1` and `planner.later_spread_deg=16` it had 69.8%, for 0.23 dB and 4 points more never used.

**CPU.** In the micro-benchmark, a frame takes 26, 33 and 68 µs at 0, 30 and 180 degrees a second, where priced tiles took 19, 23 and 49 (a busy machine at different times, and the build for tests).
That is about 40% more for planning and scheduling, of which the search takes nearly half. A whole relay's CPU on real pictures was not measured.

Under the budget, `prices.budget_kept_s=0.3` gave 34.35 dB at 5.48 Mbit/s on seed 102, against 34.15 at 5.33, and a third more flicker.

## Why turns were late, and why tiles flickered

These are of the planner of 605af8db on seed 101.

| Late, % of all turns | Entered late | The link had just fallen | A tile dropped out | The plan stayed too low | No level or choice is good enough |
|---|---|---|---|---|---|
| Hall, `storm` | 6.9 | 2.1 | 1.2 | 0.5 | 0.1 |
| `park`, `swing` | 4.1 | 2.2 | 2.1 | 4.4 | 2.1 |
| `park`, `mobile` | 4.6 | 9.9 | 1.9 | 5.5 | 0.9 |

- **Flicker** of 3.1 on the hall's `swing` was 1.2 of the base showing after a fall of the link, 0.3 of it at other times, 0.6 of a level lost for good, and 0.9 of levels that dipped and came back.
- **The stalls on LTE** were the base arriving behind a tile's keyframe. At 0.4 Mbit/s a burst takes 53 ms, and the base led the tiles by 60.
- **`park`'s 5th percentile on `mobile` had fallen because of the ladder.** The planner of fd232922 has 28.4 dB on its own tracks and 26.6 on the new ones, where its flicker rises from 8.4 to 11.0.
  At 0.38 Mbit/s the low level of four busy tiles takes 0.3, and one of its keyframes 125 ms.

## What bounds a storm

An oracle replaced the forecast's three moments by the true gaze, up to 350 ms ahead. No forecast can know that much, since a turn lasts 240 ms.

| In time, % | Priced tiles | Courses | With the true gaze |
|---|---|---|---|
| Hall, storms, seed 105 | 68 | 75 | 87 |
| `lean`, storms, the first draft | 72 | 78 | 89 |
| `park`, `swing`, the first draft | 85 | 85 | 87 |
| `park`, `snap`, the first draft | 75 | 57 | 79 |

So even foresight gave only 12 points, and 95% seems to need cheaper ways into a tile. On the hall, a keyframe of the middle level has 30 to 90 kB and one of the top 80 to 200, a chain about twice that, and a focus needs two or three.
The relays' egress is no limit in these runs. An oracle of the link's rate was not built.

## Each change by itself

Most rows are effects from two-level designs of 8 to 24 runs, on the drafts of the time. Compare only within a row.

| Change | Turns in time, % | Otherwise |
|---|---|---|
| The first draft, untuned, against priced tiles | `lean`'s storms 72 to 78, `park`'s `snap` 75 to 57 | +0.15 to +0.35 dB, and a quarter less flicker on `swing` |
| The focus counts three times for 0.6 s after a fast turn | `park`'s `snap` 69 to 76, storms +4 | |
| A sweep with a softer cost of lateness, before the true one | Storms +5 | Flicker -8% |
| A second search from nothing, kept if it is cheaper | Storms -1.5 to +3 | +0.06 to +0.12 dB, and +0.2 at the 5th percentile |
| The view a second later is the network's, with 8 degrees of spread and not 20 | None | 5 in place of 14 degrees: 4 points less never used |
| No keyframes ahead on moving footage, but for jumpy viewers and falling links | None. The tripod's storms lose 3 without them | 2 to 6 points less never used |
| The low level's keyframes for tiles in view, on a link that may fall | None | Flicker 3.1 to 2.4, for 2% of egress. Whole chains gave no less, for 5% |
| The same with whole chains, and keyframes beside the view, on a link that keeps falling | `mobile` +1 | +0.2 dB at the 5th percentile |
| Delays of over 100 ms cost five times as much | Hall, `swing`, +0.7 | Flicker 3.1 to 2.7, for 0.07 dB |
| The crowd's target and a jump count apart from the view's error, and rises cost more after a fall | None | Flicker 2.4 to 2.1 |
| The base costs something beyond its error | -1 | The share that is bare, 5.9 to 3.6% on `park`'s `mobile` |
| A stiffer cost of lateness, and the lower level goes on for 140 ms beside a tight rise | Hall, `snap`, 83 to 91, and to 92 | |
| The base leads by two more packets, and tiles keep a packet's margin | None | `park`'s `mobile` stalls 73 ms a minute, not 87, and its pictures are even |
| A plan is kept for three frames, unless a keyframe or the end of a leg has come | -1 | Flicker +10 to +30%, and about a third as many plans |

## What failed

| Idea | Result |
|---|---|
| A focus that is softer than it will be a second later costs three times as much | Within the noise, and flicker rose. It is in the commit "Plan each tile's course over the next two seconds", and the next one removes it |
| A fall costs 5, not 1.5 | No less flicker. Most falls are not chosen |
| A hard deadline from the first sweep on | Storms -6. The first tile takes all the time, and the others cannot win it back |
| More weight on the focus, while lateness was cheap | Storms -5. The plan bought frames that then came too late |
| The crowd's target as a part of the view's mean error | Two chance turns among 20 viewers sent everyone four tiles. A small chance of a hole outweighs all else there |
| Four times the weight for a jump | -0.2 dB, for at most 2 points |

**A wrong guess:** that a plan which fits the link would arrive as planned. On the hall's `snap`, late turns were mostly one frame of the base, in a tile whose rise was planned to arrive just in time.

## What is left

- **Flicker is still above that of fd232922,** which leaves a quarter of the link idle. Over half of it follows a fall to under half the rate, and the low chains then take longer than the playout delay.
- **A narrow take's playout delay is up to 65 ms shorter than it need be.** The viewer reckons with a packet's time on six times the base. With twice its measured link in place of that, `park`'s `mobile` had a quarter less flicker, and an age of under 290 ms.
- **The synthetic source keeps [its own planner](planner.md).** It is judged by the lowest level in the focus, which no sum of errors follows. Courses were not tried on it.
