# Counting errors as they are seen

**Problem.** On small moving clips the focus was only about 3 dB above a plain stream, so many turns missed the bar of 2 dB by little. [The encoder](own-h264-encoder.md) was near what H.264 can do for the error that it counted.
But it counted every sample and every frequency alike, and a viewer does not see them alike.

**Decided.** Moving tiles count an error as it is drawn, in two ways. Still tiles do neither.

- **By frequency.** A view's pixels fall between a picture's samples, and bilinear interpolation leaves (2 + cos w) / 3 of a frequency's power on each axis. So the finest detail counts for a ninth when levels are chosen.
- **By row.** Each row of macroblocks has its own quantiser, by the third power of its latitude's cosine. One power is the row's area, and the rest is a guess that gazes keep near the horizon. No row counts for less than an eighth of its tile's best.

## Each change by itself

These are simulated on seeds 101 and 102. A cell is the share of turns in time, and the viewport's PSNR.

| Each row adds to the last | `park`: `swing` | `snap` | `cliff`: `swing` | `snap` |
|---|---|---|---|---|
| Before | 85.6, 35.70 | 74.9, 37.39 | 84.9, 36.14 | 82.7, 37.53 |
| By frequency | 88.3, 35.95 | 81.7, 37.67 | 86.0, 36.25 | 84.5, 37.65 |
| By row in polar tiles, with a power of 4 | 88.4, 35.99 | 80.3, 37.76 | 87.0, 36.45 | 84.4, 37.97 |
| And on the horizon, with a power of 2 | 90.0, 35.97 | 84.3, 37.75 | 88.4, 36.48 | 87.9, 38.02 |
| There with 4, not 2 | 90.1, 35.84 | 87.1, 37.65 | 89.6, 36.41 | 88.8, 37.97 |

A higher power trades the viewport for the focus, so one power of 3 serves all tiles. With it the 8K hall gained 0.07 dB on `swing` and 0.14 on `snap`, and `lean` 0.23 and 0.31.
On the clips that were kept from tuning, and seeds 601 and 602, `room` gained 0.18 and 0.25 dB and 1.3 points, and `yard` 0.12 dB and half a point.
The top level's PSNR over the sphere rose by 0.2 to 0.7 dB at equal bytes on `park`, `lean` and `cliff`, and was level on the hall.

**The cost.** The middle of a pole is quantised up to 3.5 steps more coarsely than before, and the rows at 45 degrees of a tile on the horizon about as much. A view straight up or down was not measured.
A PSNR that compares an export with its source sample by sample also sees the detail that is now left out, and was not measured either.

## What failed

| Idea | Result, in dB at equal bytes, on `park` and `lean` |
|---|---|
| Choosing vectors and modes by the error as it is drawn, too | -0.03 to -0.1 against the levels alone. I had expected as much again. A reference's fine detail seems to be worth more to later frames than to the viewer |
| Weights that fall 1.4 times as fast | -0.05 to -0.1 |
| A bit's price a fifth higher or lower; quantisers 1 to 1.5 steps from their price | Nothing, or down to -0.15 |
| Changing the quantiser at every row, or only for 2 to 4 steps | Within 0.1 |
| A floor of a 25th for rows | +0.05, for poles that are 5 steps coarser again |
| A sharper filter for shrinking; cheaper pixels | Within 0.1, in either direction |
| Both weights on still tiles | The tripod's `swing` lost 0.3 dB, and its 5th percentile 0.5. Its levels are at their finest quantiser, so the bytes that were saved bought nothing. A finer limit won back only a third of that |

Scaling matrices were not tried. They would add about 75 bytes to each keyframe, which is 5% of a small one.
