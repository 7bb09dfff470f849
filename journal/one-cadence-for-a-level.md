# One cadence for a level

**Problem.** Late turns waited for old chains, and not for a better forecast. Each tile ended its chain by its own bytes, at a turn that came every 16 frames. So the three tiles of a focus could all be old at once, and a relay could only guess when a keyframe would come.
Shorter chains cost picture. We allowed 0.2 dB of a viewport at equal bytes and 0.3 dB of a recording, with a 5th percentile and flicker that are no worse.

**Method.** The hall, `lean`, `cliff`, `park` and the tripod were used for tuning, on seeds 101 to 108. `steep`, `room` and `yard` were kept back. Turns are from `scripts/real_turns.py`, where two points of a storm's and half a point of others are noise.
A level's PSNR is its mean over views near the horizon, corrected to its nominal bitrate at 3 dB for a doubling. *Fits* is the share of 2,500 random gazes, moments and links of 3 to 25 Mbit/s at which the cheapest sharp focus crosses four fifths of the link in 200 ms. It needs no simulation, and has little noise.

## Chosen

- **The moving tiles of a level share one interval,** and take evenly spread turns in it (`encode/cadence.rs`). Polar tiles have an interval of their own. A tile that is far busier than the others still ends its chain by its bytes.
- **The interval is that at which keyframes are a set share of the bytes:** 30% at the top, 42% at the middle, and 23.5% at the low level and the poles. They were about 22% everywhere. A share bounds what any footage loses, which a number of frames does not.
  While the middle level is the highest that is sent, it may be recorded, and has the top's share.
- **A track knows its next keyframe.** Rate control had guessed that interval from the chain's growth. A first trial that only lowered the limit of bytes left the top level 4 to 10% under its bitrate, since chains outlasted the guess until their turn. References are also quantised for the frames that really follow them.
- **The upper levels' pixels are cheaper,** at 0.625 of the price, and **the search for vectors is a little wider.** Those two pay for most of the keyframes.

| Clip | Frames between keyframes on the horizon: low | Middle | Top | The top's bitrate, % of nominal | dB at equal bytes: low | Middle | **Top** |
|---|---|---|---|---|---|---|---|
| Hall | 61, 50 | 49, 23 | 38, 26 | 99, 102 | -0.09 | -0.39 | **+0.06** |
| `lean` | 55, 47 | 48, 23 | 32, 23 | 98, 102 | -0.10 | -0.44 | **-0.17** |
| `cliff` | 51, 42 | 39, 20 | 33, 21 | 96, 101 | -0.16 | -0.30 | **-0.14** |
| `park` | 58, 51 | 42, 23 | 32, 21 | 97, 102 | -0.05 | -0.36 | **-0.23** |
| Tripod | 186, 174 | 158, 155 | 119, 119 | 64, 66 | -0.01 | -0.13 | **+0.04** |
| `steep` | 52, 50 | 44, 23 | 33, 23 | 98, 101 | +0.08 | -0.18 | **-0.03** |
| `room` | 50, 32 | 36, 16 | 30, 16 | 96, 101 | -0.09 | -0.36 | **-0.13** |
| `yard` | 55, 43 | 33, 17 | 31, 16 | 95, 101 | -0.01 | -0.31 | **-0.21** |

Pairs are a322ce73 and now. The tripod's top level is at its finest quantiser. A viewer loses far less than the middle level does, since it also pays for entering. [The turns](where-a-turns-time-goes.md#every-row) have a table of their own.

## Each by itself

These rows are of `lean`, with intervals that were set by hand and the planner of a322ce73. Cells of `dense` and `swing` are turns in time and viewport PSNR.

| Frames at the middle and top | Middle, dB | Top, dB | Fits, % | `dense` | `swing` |
|---|---|---|---|---|---|
| As before: about 48 and 32, each tile by itself | 32.49 | 37.31 | 65 | 87.4, 32.28 | 95.1, 33.34 |
| 48 and 32, in turns | 32.38 | 37.29 | 67 | | |
| 32 and 24 | 32.11 | 37.08 | 80 | 93.5, 32.24 | 96.3, 33.29 |
| 32 and 16 | 32.11 | 36.73 | 82 | 93.1, 32.15 | 96.7, 33.16 |
| 24 and 24, with turns at random | 31.77 | 37.08 | 82.0 | | |
| Evenly spread | 31.74 | 37.05 | 83.4 | | |
| And the middle's between the top's | 31.74 | 37.08 | 84.7 | 93.7, 32.22 | 96.6, 33.25 |
| That, with pixels at half the price | 31.89 | 37.04 | 86 | 95.2, 32.24 | 96.7, 33.24 |
| That, with 0.9 steps for each doubling of heirs, not 1.3 | 31.75 | 36.90 | 89 | 93.9, 32.18 | 96.3, 33.16 |
| 16 and 16 | 31.14 | 36.73 | 89 | | |

**The length does most of it.** I had expected more from spreading the turns, which gives three points of twenty, but costs nothing. Going below about 24 frames bought no more turns.
Quantising references for their true heirs gained 0.07 dB at the middle level, and nothing at the top.

- **Pixels at half the price** gave the hall's viewport 0.2 dB, and cost `cliff` 0.13 dB and 0.3 at the 5th percentile. The loss was at the low level, which therefore keeps its price.
- **The low level in turns** raised the 5th percentile on `mobile` by 0.1 to 0.2 dB. With 38 to 46 frames it fell by as much.
- **One interval for poles and horizon** went wrong on the tripod. Only its sky moves, which then had a keyframe every 16 frames and up to twice the bytes. On walks the floor pulled the horizon's interval down to 19.
- **A change of interval** first moved every tile's turn, which made one round of chains from half to one and a half times as long. A round now goes on from where it is.
- **Flicker rose** with the planner of a322ce73, from 1.7 to 2.2 a minute on the hall's `swing`. Tiles that are cheap to enter rise again sooner after a link has fallen. [New prices](prices-for-turns.md) took that back.

## Buying the picture back

Fifteen tiles of the hall at 4K, `lean`, `cliff` and `park` were coded at three sizes and quantisers, 48 frames each with a keyframe every 24. The two encoders took turns frame by frame. Gains are of the picture as it is drawn, at equal bytes.

| Change | dB | The H.264 encoder's time |
|---|---|---|
| In the lowest layer, every tool is tried from half the error | +0.036 | +2% |
| The same in the upper layers | +0.029 | +7% |
| Every shape that promises nearly a gain, in the lowest layer | +0.025 | +4% |
| A quarter of a sample each way, in the lowest layer; in the upper ones | +0.018; +0.022 | +3%; +4% |
| **About those together: kept** | **+0.10** | **+16%** |
| The eight nearest vectors, in every frame | +0.076 | +36% |
| All of those, also for partitions, with more intra modes | +0.18 | +72% |
| Four intra modes in place of two; 4x4 blocks more often | +0.009; +0.006 | +2%; +1% |
| Choosing vectors by their error as it is drawn | -0.01 | |
| Four temporal layers, whose chains have 6 to 8% fewer bytes | -0.2 | |
| A sharper filter for scaling: at the low level; at the middle | +0.10; -0.02 | |

The sharper filter came to 0.01 dB over all sizes, once each tile had the size that it would choose. A loss in scaling that counts only detail which the quantiser would keep gave 0.07 dB, where a lower price alone gave 0.04. Neither was built.

## For noisy clips: denoising lost

A reference's noise is of no use to the frames that are predicted from it. Commit 1934b2d8 blends each frame of the lowest layer with the two before it, moved block by block to a quarter of a sample. Commit 3afb6301 removes it.

| dB at equal bytes | Low | Middle | Top |
|---|---|---|---|
| `lean`, the whole sphere | -0.02 | +0.01 | -0.01 |
| The same with more noise, `--noise 3` | -0.03 | +0.01 | +0.04 |
| The fifteen tiles | +0.01 | +0.01 | +0.02 |
| Those, blended twice as strongly | -0.01 | -0.02 | -0.04 |

Its plain search also took over twenty times the encoder's CPU. Our quantisers seem to drop that noise anyway, and a live encoder has no later frames to blend with.
Evener quantisers (`view_power=0.7`) halved the moments at which no level of `cliff` is good enough, for 0.26 dB more of the recording, which is over the allowance.

## Costs

- **Encoding takes 8 to 9% more CPU:** 0.84 cores against 0.78 for `lean`, and 2.15 against 1.97 for the hall at 4K. That is one run of each, side by side on the same cores of a busy machine, without decoding the camera. The cores that an ingest sets aside were not changed.
- **No frame waits for another,** so the delay grows only by that share of a frame's encoding. It was not measured on a live camera.
- **The middle level by itself** is 0.2 to 0.45 dB softer on moving clips. Budgets that keep viewers at that level were not simulated.
- **The 5th percentile** is [lower on some rows](where-a-turns-time-goes.md#what-got-worse).
- AV1 has the same cadence, and was not measured again. The wider search has no test of its own.

Prepared footage loops after 256 frames, where each track has one keyframe that a live camera would not send. So these figures have slightly more keyframes than a live take has.
