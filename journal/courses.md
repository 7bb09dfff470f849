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

RESULTS

## Why turns were late, and why tiles flickered

These are of the planner of 605af8db on seed 101.

| Late, % of all turns | Entered late | The link had just fallen | A tile dropped out | The plan stayed too low | No level or choice is good enough |
|---|---|---|---|---|---|
| Hall, `storm` | 6.9 | 2.1 | 1.2 | 0.5 | 0.1 |
| `park`, `swing` | 4.1 | 2.2 | 2.1 | 4.4 | 2.1 |
| `park`, `mobile` | 4.6 | 9.9 | 1.9 | 5.5 | 0.9 |

- **Flicker** of 3.1 on the hall's `swing` was 1.2 of the base showing after a fall of the link, 0.6 of a level lost for good, and 1.0 of levels that dipped and came back.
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

So a better forecast is worth at most 12 points, and 95% needs cheaper ways into a tile. On the hall, one chain into the middle level takes about 100 ms of a 12 Mbit/s link, and a focus needs two or three.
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
