# Pricing tiles by the error that they save

**Superseded** by [courses](courses.md).

**Problem.** On real pictures the planner of [the synthetic source](planner.md) ran with five other weights. It gave the focus one level, at most the middle, and treated the top as optional.
So good links did worst: on the hall's `snap`, 60% of turns were in time. A third of the bytes were never used.

**Decided.** Where the camera measures errors, one rule chooses levels, prefetching and urgency: the expected error that a bit saves (`plan/priced.rs`).

- A tile's weight is its expected share of the viewport and of the focus over the forecast, a second later, after a jumpy viewer's next turn, and at the crowd's target.
- A level costs its bitrate and the chain that this viewer really lacks.
- The *lasting* levels fill 79% of the link, and 56% of one that keeps falling. No bit is sent that saves too small a share of the error that is left.
- The *first* levels are the best whose chains also fit the next 330 ms. A lower level that is nearly ready goes before them.
- Under a budget, the fill follows the bucket's level, and tiles out of view count for less the faster the link is.

Two simpler steps came first: weights that ask for the planned level ahead of need (a03ca0c4, called A here), and then the rule with all requests on one scale.

## Each change by itself

These are from the simulator, with the encoder of fd232922, on seed 101, and with 30 or 50 viewers. Compare only within a row. Two points of turns and a fifth of the flicker are noise, and three points in storms.

| Change | Turns in time, % | Otherwise |
|---|---|---|
| A | Hall: `swing` 82 to 95, `snap` 60 to 74, storms 67 to 79. `park` 50 to 69 | +0.6 dB. The 5th percentile on `snap` fell by 3.6 dB, flicker on `mobile` doubled, and `stall` failed there |
| The rule, untuned, against A | Hall: `swing` 95 to 94, `snap` 74 to 79, storms 79 to 61. `park` 69 to 78 | +0.3 to +0.9 dB and 18% never used, but a worse 5th percentile and three times the base in view |
| Three times the weight for a jumpy viewer's next turn and the crowd's target, and their chains sooner | `snap` 88 to 90, storms 72 to 82 | On `snap`, the 5th percentile +1.8 dB and the mean -0.4 |
| First levels within 270 ms, not 180 | `snap` 85 to 90, and 84 to 92 on `lean` | 380 ms is no better. At 500, storms lose 9 points at 0 dB |
| A lower level that is nearly ready goes first | `snap` 91 to 88, storms 77 to 74 | On `snap`, the 5th percentile +2.0 dB, and a third as much of the base |
| A rise is worth 0.3, not 0.1 | `park` 63 to 70, the hall 92 to 95 | At 0.85, tiles on the screen lose frames to it, and stalls double |
| Spreads of 0.6 times the forecast's | +2 on `park`, `snap` and storms | |
| An entry waits for a keyframe as long as the old chain would take | +1 on `swing` and `snap` | |
| A bit must save 0.5 times its share of the link, not 0.15 | None | `park`: egress -5%, for 0.06 dB |
| Keyframes go ahead from a chance of 20%, not 9% | None | Egress -2%. With none at all it is -5%, but the tripod needs them |
| A fill of 55%, not 68%, on a link that has fallen | `park` -5, the hall -2 | -0.3 to -0.7 dB, and a third less flicker on `mobile`. So the fill now follows how often the link falls |
| Under a budget, little weight beyond the forecast | 88 to 92 | +0.4 dB, and 9% never used, not 18% |

## Together

These are from `scripts/real_turns.py` on seed 401, with 16 decoders and the encoder of fd232922, so they show the planner alone. Each cell has fd232922's planner, A, and the rule.
An earlier run on that seed showed that the hall's `mobile` had lost 0.8 dB, and nine constants were then changed, on other seeds.

| Clip | Scenario | In time, % | PSNR, dB | 5th percentile | Mbit/s | Never used, % | Flicker | The rule fails |
|---|---|---|---|---|---|---|---|---|
| hall | swing | 82.2, 94.8, 94.7 | 35.6, 36.4, 36.5 | 29.9, 30.3, 29.9 | 10.72, 12.07, 12.13 | 35, 26, 24 | 1.2, 1.7, 2.6 |  |
| hall | mobile | 96.5, 97.2, 97.2 | 32.0, 32.3, 31.8 | 28.6, 28.6, 28.6 | 5.29, 6.03, 5.56 | 26, 22, 25 | 4.5, 7.6, 4.0 |  |
| hall | snap | 61.8, 79.0, 92.1 | 38.3, 38.6, 38.6 | 34.1, 30.6, 34.8 | 18.76, 19.87, 20.27 | 34, 29, 37 | 0.3, 0.3, 0.2 |  |
| hall | storm | 58.1, 71.5, 72.6 | 35.0, 35.6, 35.8 | 29.3, 29.3, 29.1 | 10.84, 12.15, 12.50 | 37, 30, 29 | 1.3, 1.8, 2.6 |  |
| tripod | swing | 84.9, 91.3, 91.1 | 48.0, 48.5, 49.0 | 42.3, 41.1, 42.2 | 1.26, 1.40, 1.38 | 34, 27, 26 | 2.5, 2.6, 2.7 |  |
| tripod | mobile | 74.1, 75.9, 74.7 | 44.4, 44.8, 45.0 | 38.7, 37.8, 38.4 | 0.58, 0.72, 0.68 | 32, 23, 25 | 6.1, 12.5, 10.0 | stall |
| tripod | snap | 97.7, 99.1, 99.6 | 50.5, 50.4, 50.9 | 45.4, 43.4, 47.7 | 2.28, 2.34, 2.44 | 39, 39, 45 | 0.3, 0.2, 0.1 |  |
| tripod | storm | 82.1, 90.5, 86.0 | 47.9, 48.4, 48.8 | 42.0, 41.1, 41.5 | 1.25, 1.40, 1.46 | 34, 28, 30 | 2.5, 2.6, 3.5 | storm |
| lean | swing | 63.3, 89.7, 90.9 | 31.1, 32.0, 32.2 | 25.5, 25.9, 26.0 | 1.29, 1.48, 1.45 | 37, 27, 24 | 1.8, 2.7, 2.9 |  |
| lean | mobile | 73.8, 79.6, 85.8 | 27.8, 28.2, 28.2 | 24.3, 24.2, 23.9 | 0.63, 0.75, 0.70 | 29, 22, 22 | 6.3, 10.3, 8.4 | stall |
| lean | snap | 58.0, 79.4, 92.3 | 33.7, 34.1, 34.2 | 30.1, 28.4, 31.1 | 2.27, 2.40, 2.47 | 37, 33, 38 | 0.3, 0.2, 0.1 |  |
| lean | storm | 36.9, 59.2, 62.0 | 31.1, 32.0, 32.2 | 25.5, 25.6, 25.3 | 1.29, 1.47, 1.49 | 40, 31, 30 | 1.9, 2.7, 2.8 |  |
| park | swing | 44.8, 62.3, 66.0 | 34.6, 35.2, 35.2 | 30.0, 30.2, 30.1 | 1.39, 1.52, 1.42 | 35, 26, 20 | 2.9, 3.7, 5.0 |  |
| park | mobile | 57.3, 63.4, 66.8 | 32.1, 32.4, 32.3 | 28.7, 28.5, 28.3 | 0.67, 0.77, 0.70 | 27, 22, 20 | 8.3, 14.2, 9.9 | stall |
| park | snap | 26.2, 41.7, 54.3 | 36.7, 36.8, 36.8 | 33.5, 32.9, 33.5 | 2.44, 2.49, 2.47 | 35, 32, 34 | 0.4, 0.6, 0.5 |  |
| park | storm | 39.7, 64.2, 65.4 | 34.3, 34.8, 34.8 | 29.9, 29.9, 29.8 | 1.40, 1.53, 1.49 | 38, 32, 26 | 2.1, 3.0, 3.9 |  |

With 8 decoders the hall has 94.3% on `swing` and 93.4% on `snap`. With a budget of 6.5 Mbit/s its `swing` has 90.9% and 33.2 dB, where A had 86.6% and 32.8 dB, and the budget holds.
The synthetic source takes the same path as before: its `snap` and `mobile` gave the same turns and bytes.

**CPU.** In the micro-benchmark with measured errors, a frame takes 19, 23 and 49 µs at 0, 30 and 180 degrees a second, where A took 16, 21 and 43 (a busy machine, and the build for tests).
That is 12 to 18% more for planning and scheduling. A whole relay's CPU on real pictures was not measured.

**What is still missed, and why.**

- **Storms.** In the late turns that we read, the link was full from before the head stopped. Three chains of the middle level are 290 kB on the hall, which is 190 ms of 12 Mbit/s.
  Chains into tiles that the turn only passes, or that end at the viewport's edge, take part of that time. Giving those less raises turns and lowers the 5th percentile.
- **Flicker on `swing` is up to twice fd232922's, and `stall` fails on the small clips' `mobile`.** A fuller link has more in its queue when it falls. About half of the flicker is the base showing after a fall, and most of the rest is a resting view losing a level for good.
- **Never used.** It is 20 to 26% on `swing`, for an aim of 15. With little weight beyond the forecast it was 16 to 19%, and storms and the 5th percentile were worse.
- **The budget.** Its bucket refills at 5.7 Mbit/s of units, of which 5.5 are sent. A third of that is chains or is never used, so 35 dB needs cheaper tracks.

## What failed

| Idea | Result |
|---|---|
| Tuning 50 constants at once, by 111 pairs of runs with random steps | No effect stood out from the noise. Reading the levels of single late turns found more |
| Keeping the low level's chain short in case of a fall | No turns, and no less flicker beyond the noise. Real pictures no longer have it |
| Weighing the viewport by pixels, and not by solid angle | The same trade as less weight for the focus |
| Counting a fall as a larger error of the lower levels | It hid their gain over the base, so a tile of a resting view could stay bare for good. The penalty is now added to the base too |
| One scale of urgency for leaving the base and for rising | Rises seemed worth so little that they waited for the next keyframe, in the focus too |
| Keeping a lower level going until the higher one has arrived | Nothing |
| A resting view trusts the link for longer | Flicker -20%, for 0.3 to 0.5 dB on `swing` |
| A budget planned at 95 to 105% of its rate, whatever the bucket holds | The bucket ran dry, and the 5th percentile fell by 5 dB |

**A wrong guess:** that a better choice of levels would win most of the 4 dB to the best plan with free entry. It won a quarter. Chains take 14% of the bytes, and every further tenth of the link that is filled makes falls show the base for longer.
