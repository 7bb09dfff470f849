# Pricing tiles by the error that they save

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
