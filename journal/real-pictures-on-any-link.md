# Real pictures on any link

**Problem.** The headline, 98% of turns in time, was of the synthetic source. With real footage the judge knew a bar only on a steady link, for which a rival had been encoded.
On links that swing, `by_level` stripped the tracks' errors from the catalog and asked for one of our own levels. That measured a planner that no user gets, against a bar that moves whenever the ladder changes.

**Decided.** A turn is sharp once its focus is 2 dB above the H.264 rival at the turn's rate, or reaches 45 dB. The rival's PSNR is interpolated between steady rivals that are at most a factor of 2.1 apart.
`by_level` and the clip's mean errors are gone. One type, `Bar`, says what a turn must reach for both kinds of source.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Which bar do the guards use? | 0 dB | They already asked for the rival's picture on steady links. At 2 dB, `sharp` and `fair` would only repeat the main figure, and fail wherever it is under 95% |
| A rate beyond the rivals | The nearest H.264 rival, and the verdict gives the share of such turns | Extrapolating is too generous to us below the thinnest link. The gain over AV1 is left out there, since a stand-in would be silent |
| What the bytes are a share of | The units received, each once | The history has no headers, parity or repeats for each unit. Those add about 7%, so "never used" is about two points higher than as a share of all traffic |
| A viewer's budget as the turn's rate | Not yet | The product has no budget, so a scenario's key for it would do nothing |

## Agreement with a second computation

A separate program in numpy computes the same figure from a history. The aim was half a point.

| Step | Runs | Largest difference at 2 dB | At 0 dB |
|---|---|---|---|
| The first version | 4, on the hall | 0.6 | 0.3 |
| Heads are followed from the request to join, not from admission | 24, on five clips | 0.5 | 0.7 |
| The screen is looked at every 5 ms, and not at every change | 24, and one with real processes | 0.4 | 0.4 |

I guessed that the rounding of the gaze (0.5 degrees here, 1.5 there) was the cause. Giving the other program our rounding moved it by 0.1 on the hall, and by up to 0.4 on `cliff`.
The cause of the first gap was where the first turn is counted from: a few tens of milliseconds change which turns a viewer has from then on.
The second gap showed only on `cliff`, whose median margin is near zero, so that the last 5 ms of the 300 decide many turns. Neither change applies to the synthetic source, whose figures must stay comparable.

## Clips

The hall is clean, and its detail is on the horizon. `footage film` carries a camera through the hall or a photograph: it leans by 35 or 55 degrees, sways at three frequencies, has noise of 3 levels, and is compressed by x264 at a camera's bitrate.
A photograph is laid on a floor and a dome of 8 m, so that the walk has parallax. It has no occlusion, no moving objects and no seam, so it is still easier than a real scene in those respects.
The photograph of `cliff` is the example of the pannellum project (CC BY-SA 3.0), and is not in this repository.

Links scale with the width to the power of 1.5, which gives the eighth that the tripod already had.

## The starting point

This is the encoder and planner of fd232922, in the simulator, on seeds 301 and 302. Cells are the mean, with the worse seed in brackets. `storm` counts only the storms' turns.

| Clip | Scenario | Decoders | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Gain, dB | Mbit/s | On screen, % | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| hall | swing | 16 | 83.7 (83.3) | 96.1 | 35.23 | 29.48 | +3.05 | 10.55 | 32 | 35 | 1.4 |  |
| hall | mobile | 16 | 96.3 (95.8) | 98.4 | 32.17 | 28.56 | +2.87 | 5.83 | 33 | 28 | 4.2 |  |
| hall | snap | 16 | 62.5 (60.6) | 95.6 | 38.35 | 34.00 | +2.91 | 18.77 | 32 | 34 | 0.3 |  |
| hall | storm | 16 | 54.9 (53.1) | 79.7 | 34.83 | 28.91 | +2.78 | 10.67 | 31 | 37 | 1.5 | storm |
| hall | swing | 8 | 84.8 (84.5) | 96.1 | 35.00 | 29.40 | +2.82 | 10.58 | 32 | 35 | 1.4 |  |
| hall | mobile | 8 | 95.5 (95.5) | 97.6 | 32.02 | 28.42 | +2.72 | 5.79 | 33 | 28 | 4.1 |  |
| hall | snap | 8 | 61.0 (59.5) | 95.1 | 38.02 | 32.91 | +2.58 | 18.86 | 33 | 34 | 0.3 |  |
| hall | storm | 8 | 55.8 (54.3) | 80.6 | 34.38 | 28.62 | +2.33 | 10.69 | 31 | 37 | 1.4 | storm |
| tripod | swing | 16 | 86.7 (86.2) | 91.9 | 48.22 | 41.63 | +4.25 | 1.23 | 30 | 36 | 3.0 | fair |
| tripod | mobile | 16 | 79.2 (77.9) | 88.2 | 45.09 | 38.95 | +3.76 | 0.64 | 28 | 34 | 5.7 |  |
| tripod | snap | 16 | 96.7 (96.5) | 97.4 | 50.49 | 45.59 | +3.88 | 2.25 | 27 | 39 | 0.3 |  |
| tripod | storm | 16 | 84.5 (83.3) | 90.7 | 47.78 | 41.48 | +3.55 | 1.22 | 30 | 34 | 2.6 | storm |
| lean | swing | 16 | 65.3 (64.1) | 93.6 | 31.05 | 25.39 | +2.02 | 1.27 | 30 | 37 | 2.4 |  |
| lean | mobile | 16 | 74.0 (72.4) | 97.0 | 28.16 | 24.41 | +1.54 | 0.69 | 29 | 32 | 4.0 |  |
| lean | snap | 16 | 57.6 (57.1) | 90.7 | 33.67 | 30.12 | +1.98 | 2.26 | 29 | 37 | 0.3 |  |
| lean | storm | 16 | 39.2 (38.9) | 72.9 | 30.97 | 25.16 | +1.78 | 1.27 | 28 | 39 | 2.3 | sharp |
| cliff | swing | 16 | 30.2 (29.4) | 75.7 | 34.12 | 28.22 | +1.01 | 1.90 | 26 | 44 | 2.6 | fair sharp |
| cliff | mobile | 16 | 57.6 (55.3) | 91.8 | 32.66 | 26.70 | +1.16 | 1.03 | 27 | 37 | 3.6 |  |
| cliff | snap | 16 | 11.2 (10.7) | 55.1 | 35.12 | 29.91 | +0.42 | 3.43 | 24 | 45 | 0.8 | fair sharp |
| cliff | storm | 16 | 15.7 (13.7) | 56.9 | 34.64 | 29.00 | +0.88 | 1.89 | 22 | 47 | 2.1 | fair sharp |
| steep | swing | 16 | 70.3 (68.9) | 93.6 | 32.26 | 26.66 | +2.27 | 3.66 | 29 | 38 | 1.3 |  |
| steep | mobile | 16 | 84.1 (83.2) | 98.0 | 29.25 | 25.39 | +1.82 | 1.94 | 29 | 32 | 3.3 |  |
| steep | snap | 16 | 55.1 (51.9) | 92.5 | 34.98 | 30.93 | +2.19 | 6.50 | 29 | 37 | 0.3 |  |
| steep | storm | 16 | 42.3 (42.2) | 68.4 | 32.19 | 26.45 | +2.04 | 3.67 | 27 | 40 | 1.2 | sharp |

Seeds 201 and 202 gave the same within three points, but for storms (up to six) and `snap` on `steep` (four). With real processes, `snap` on `cliff` had 12.2% (seed 201), where the simulator had 12.4%.

- **The hall flatters us.** Leaning and noise alone cost a decibel of gain, and 13 to 18 points on `swing`.
- **`cliff` is the hardest.** On its `snap`, 88% of the viewport is already at the top level, so no planner can mend it: the top level is too poor for the link. Half of its sphere is plain sky.
- **Eight decoders cost no turns** with today's 24 tiles, and 0.2 to 0.5 dB.
