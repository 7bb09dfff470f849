# Quantisers by view, and by what is inherited

**Problem.** One quantiser served a whole level, and the constants had been fitted to the hall. On `cliff`'s fast links, 88% of the viewport was at the top level and only 11% of turns were in time.
I took that to mean that the top level had too few bits. It had them in the wrong place: half of that sphere is plain sky, and the rock took nearly all.

**Method.** Each row is one run of `footage prepare`, scored at every eleventh point, and one `sim` of `swing` and `snap` on the tuning seed 101. Up to three points of turns and 0.15 dB at the 5th percentile are noise.
The planner changed twice meanwhile, so rows compare only within a table. *Top* is the top level's mean PSNR over views, which is the recording's.

## A view's slope follows its own error: chosen

One quantiser gives the *sphere* its least squared error. But a viewer sees one view, pays for that view alone, and gains as many decibels from halving a small error as a large one.
The highest mean PSNR over views comes from weighing each tile by the sum, over the views that it is in, of one over that view's error. Its quantiser moves three steps for each doubling of that weight (`encode/views.rs`).
Within a view the tiles still share one slope, so a plain tile beside busy ones gains little. That is the difference from x264's adaptive quantisation. Sizes follow by themselves, since a pixel's price follows the quantiser.

Each change is by itself, with the planner of fd232922. Cells are turns in time, viewport PSNR and its 5th percentile.

| Change | `cliff`: top | `swing` | `snap` | `park`: top | `swing` | `snap` |
|---|---|---|---|---|---|---|
| None | 35.42 | 29%, 33.93, 28.3 | 10%, 35.15, 30.0 | 37.92 | 49%, 34.42, 30.0 | 27%, 36.52, 33.3 |
| **By view** | 36.80 | 60%, 34.86, 28.1 | 49%, 36.50, 29.6 | 37.98 | 52%, 34.50, 29.8 | 29%, 36.62, 33.0 |
| Gazes as likely as the cube of the pitch's cosine | 36.07 | 46%, 34.32, 28.3 | 22%, 35.57, 29.8 | 37.91 | 54%, 34.39, 30.1 | 28%, 36.29, 33.1 |
| References 1.8 steps finer for each doubling of their heirs | 35.75 | 37%, 34.23, 28.3 | 17%, 35.50, 30.0 | 38.09 | 52%, 34.49, 29.9 | 24%, 36.53, 33.1 |
| A top level half as high again, and a middle a third higher | 36.90 | 37%, 34.23, 27.7 | 25%, 35.69, 29.9 | 39.43 | 55%, 34.57, 29.8 | 30%, 36.42, 33.6 |
| Flatter temporal layers: steps of 1 | 34.98 | 25%, 33.68, 28.2 | 4%, 34.78, 29.8 | 37.59 | 47%, 34.17, 29.7 | 25%, 36.26, 33.2 |
| More pixels: a price of 24 | 35.47 | 24%, 33.90, 28.1 | 5%, 35.23, 29.9 | 37.88 | 49%, 34.42, 29.7 | 23%, 36.56, 33.3 |

**It costs the busiest views 0.2 to 0.4 dB,** which is what the 5th percentile shows. That is the price of the same uplink.

A strong preference for the horizon raises the sphere's figures and not the viewers': it makes the tiles that they look at dearer, and their links are full. With views, a power of 2 gave `park`'s `snap` 0.3 dB less than 0.5, which was kept.

The older rule for plain tiles, which spends only bitrate that a level would leave unused, stays. Without it the tripod's low level lost 0.75 dB, and its `swing` three points.

## References follow what is inherited: chosen

A frame of the lowest layer has 25 to 40% of its keyframe's bytes on these clips, and the rest is taken as inherited. From that share and the chain's remaining length follows how many frames' worth of picture
a frame decides (`encode/inheritance.rs`). The base and still tiles keep their fixed steps. These rows are on top of the views, with a planner that asks for the focus's level ahead of need.

| Steps for each doubling | `park`: low, middle, top | `swing` | `snap` | `lean`: low, middle, top | `swing` | `snap` |
|---|---|---|---|---|---|---|
| Fixed, as before | 30.63, 34.39, 38.07 | 62%, 34.92 | 25%, 36.98 | 25.96, 31.46, 36.25 | 83%, 31.89 | 58%, 34.37 |
| **1.3** | 30.86, 34.57, 38.06 | 65%, 34.98 | 26%, 36.93 | 26.20, 31.69, 36.27 | 84%, 31.94 | 57%, 34.42 |
| Fixed, with keyframes two steps coarser | 30.41, 34.18, 37.87 | 62%, 34.74 | 32%, 36.79 | 25.53, 30.89, 35.96 | 73%, 31.45 | 57%, 34.13 |
| Fixed, with chains of one keyframe's bytes | 30.37, 34.08, 37.83 | 59%, 34.72 | 37%, 36.82 | 25.61, 31.06, 35.84 | 77%, 31.58 | 65%, 34.12 |

The gain is small: 0.2 dB at the lower levels. Theory asks for 3 steps and x264 takes 2. On `park`, 1.8 gave the levels 0.1 to 0.2 dB and viewers nothing, and 2.4 cost viewers 0.3 to 0.4 dB:
references are also what a viewer pays for on entering a tile.

**A wrong guess:** a turn is judged by its worst frame in 300 ms, so I expected flatter layers to win turns on noisy footage. They lost on both clips.

## The levels' bitrates stay

With the views' rule and the second planner, the link binds and the ladder does not.

| Low, middle and top at 8K, Mbit/s | `cliff`: `swing` | `snap` | `park`: `swing` | `snap` |
|---|---|---|---|---|
| **5, 15, 45** | 73%, 35.42, 27.8 | 61%, 36.73, 29.5 | 72%, 35.04, 29.8 | 40%, 36.78, 32.0 |
| 5, 15, 32 | 71%, 35.32, 28.0 | 56%, 36.30, 29.7 | 68%, 34.99, 29.9 | 39%, 36.45, 33.0 |
| 4.5, 19, 45, with shorter chains at the top | 72%, 35.37, 27.6 | 64%, 36.68, 29.5 | 71%, 34.97, 29.5 | 47%, 36.60, 31.3 |
| 5, 23, 63, with those chains | 72%, 35.45, 27.6 | 64%, 36.81, 28.8 | 70%, 35.01, 29.7 | 47%, 36.57, 29.5 |

A richer ladder would take 40% more uplink and 13% more CPU, and gain only the recording its 1 dB.

## Tuning again: nothing moved

With [our own encoder](own-h264-encoder.md) and a first version of [priced tiles](pricing-tiles.md), each constant was moved by itself on `park`.

| Change | Top | `swing` | `snap` |
|---|---|---|---|
| None | 38.53 | 84%, 35.29, 29.9 | 74%, 36.90, 33.6 |
| A pixel's price of 32, not 64 | 38.54 | 84%, 35.38, 30.2 | 77%, 36.95, 33.6 |
| A price of 110 | 38.46 | 84%, 35.16, 29.6 | 72%, 36.76, 33.5 |
| Chains of 2.6 keyframes' bytes, not 1.75 | 38.73 | 84%, 35.33, 29.8 | 70%, 36.98, 33.4 |
| Chains of 1.05 at the top level | 38.40 | 85%, 35.31, 30.0 | 77%, 36.91, 33.6 |
| Chains of 3.5 at the low level | 38.53 | 85%, 35.28, 29.7 | 74%, 36.91, 33.4 |
| 1.8 steps for each doubling of heirs | 38.64 | 83%, 35.22, 29.5 | 71%, 36.87, 33.4 |
| A middle level of 19 Mbit/s at 8K, not 15 | 38.53 | 85%, 35.24, 29.8 | 74%, 36.95, 33.5 |
| A low level of 7.7, not 5 | 38.53 | 84%, 35.30, 28.9 | 75%, 36.86, 33.4 |
| A low level of 3.4 | 38.53 | 82%, 35.17, 29.3 | 71%, 36.80, 33.7 |
| A base of 0.56, not 0.22 | 38.53 | 83%, 35.24, 29.8 | 73%, 36.87, 33.6 |
| Scaled tracks only 0.3 steps finer for each halving, not 1.5 | 38.48 | 84%, 35.24, 29.3 | 75%, 36.84, 33.6 |
| The low level follows its views by 0.4 only | 38.53 | 84%, 35.30, 30.3 | 74%, 36.88, 33.5 |

No change moves a viewport by more than 0.15 dB, so the constants stay. Three came nearest:

- **Cheaper pixels** gain 0.1 dB and up to three points, for about 8% more of the encoder's CPU. `--set encoder.pixel_price=32` buys that.
- **Shorter chains at the top** gain three points on `snap`, and cost the recording 0.13 dB.
- **An evener low level** raised `swing`'s 5th percentile by 0.45 dB on `park` and 0.2 on `cliff`, and lowered it by 0.1 on `lean`. It cost the low level itself up to 0.8 dB, and that is all that a thin uplink sends and records.

The levels' shares, a pixel's price and the chains' length are therefore still constants, and do not follow from a level's slope. Other numbers of temporal layers were not tried again.
