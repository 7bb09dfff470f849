# Our own H.264 encoder

**Problem.** On moving, noisy clips the viewport was only 1 to 2 dB above a plain stream, and a turn counts from 2. AV1 tiles gained 1.5 dB, for three and a half times the CPU.
[Our loop inside OpenH264](motion-by-gradients.md) had one vector for each macroblock and a fixed dead zone. OpenH264 itself has no 8x8 transform, ranks intra modes by their error alone, and writes 11 bytes before the first macroblock of a frame that often has 100.

**Method.** The pictures and quantisers of some tracks of every level were saved from `footage prepare`, 64 frames of each, and coded again. A figure is the luma PSNR at equal bytes
against the encoder of fd232922, averaged over tracks by the root of their bytes. The hall is 3840 wide. The constants were tuned on these clips, the tripod's share by hand.

## Yardsticks

x264 had our keyframes and one reference, but a plain chain of frames at one quantiser. libaom had our layers and quantisers, and the settings of `codec/av1.rs`.

| dB above fd232922 | `park` | `cliff` | `lean` | Hall | Tripod | Time against ours |
|---|---|---|---|---|---|---|
| Ours, before the tuning of its time and colour | 0.86 | 1.08 | 0.96 | 0.68 | 0.43 | 1 |
| **Ours** | 0.81 | 1.02 | 0.86 | 0.57 | 0.45 | About 0.9 |
| Its chroma | 0.28 | 0.27 | 0.86 | 0.79 | -0.05 | |
| x264 `veryfast` | -0.08 | 0.92 | 0.56 | 0.09 | 0.82 | |
| x264 `veryslow` | 0.85 | 1.50 | 1.29 | 1.35 | 1.17 | |
| The same with 16 references | 0.86 | 1.74 | 1.75 | | | |
| libaom, speed 6 | 0.85 | 0.80 | 1.36 | 1.92 | 0.33 | 23 |
| Speed 7, which `--codec av1` uses | 0.64 | 0.56 | 0.55 | 0.92 | 0.21 | 8 |
| Speed 8 | 0.30 | 0.22 | 0.02 | -0.04 | -0.08 | 7 |
| Speed 9 | 0.02 | -0.08 | -0.45 | -0.41 | 0.06 | 5 |
| Speed 10 | -0.01 | -0.32 | -0.63 | -0.61 | -0.14 | 4 |

**AV1 stays off.** No speed comes near our CPU, and on these small tiles only speed 6 is better on the whole. So no rule was built that chooses it where cores allow.
The table holds sizes and layers fixed. `--codec av1` also keeps more pixels, and has deeper layers on still footage.

## The design

`crates/media/h264` is a whole encoder. From OpenH264 it takes only the standard's tables and the assembly for interpolation and deblocking. Each choice is made by its squared error plus its bits, at CABAC's present prices.
It is C++ because the search was, and because that builds in seconds and runs as fast in a debug build. Processors without AVX2 still run OpenH264's encoder.
Gaps in `frame_num`, long-term keyframes and refresh frames are as before, so every chain has the shape that browsers were known to take.

| Part | What is lost without it, in dB, on the four moving clips |
|---|---|
| Partitions of 16x8, 8x16 and 8x8. The gradients of each quarter say which shape is worth a search | 0.46 |
| The 8x8 transform and intra prediction, levels and skips chosen by their bits, and headers of 7 bytes. These came at once | About 0.3 |
| Intra prediction in predicted frames | 0.12, and 0.42 on the tripod's steam |
| The 4x4 transform as a second try in predicted frames | 0.11 |
| Intra blocks of 4x4 as a second try in keyframes | 0.07 |
| A nudge of a quarter sample on each axis, after the gradients | 0.03 |
| Quantising the two best intra modes, and not one | 0.02 |
| The neighbours' vectors as starts | 0.02 |
| Larger steps in the upper layers, at the same price of a bit | 0.02 |

I had expected most from the transform and the levels. The earlier entry says that partitions were never needed, but it had only the hall's smooth motion to go by, and never tried them.

## On the whole sphere

One run of `scripts/real_turns.py` on seed 401, with one simulator, before [the priced planner](pricing-tiles.md). Each cell has OpenH264 with our loop, and then this encoder before the tuning of its time and colour.
The first was a build from a few minutes before 7e6ef486, so its ladder may differ slightly.

| | `swing`, % in time | `snap` | PSNR on `swing` | Its 5th percentile | Flicker | Encoder's cores |
|---|---|---|---|---|---|---|
| `park` | 65, 78 | 42, 61 | 35.25, 35.84 | 30.00, 30.57 | 4.2, 4.3 | 0.53, 0.59 |
| `cliff` | 70, 81 | 62, 77 | 34.96, 35.66 | 27.49, 28.04 | 4.8, 3.8 | 0.95, 0.99 |
| Tripod | 92, 93 | 98.6, 99.5 | 48.46, 48.66 | 40.79, 40.23 | 3.2, 3.9 | 0.46, 0.50 |

**The tripod's 5th percentile fell,** by 0.9 dB on `snap`, though every level's PSNR rose. The cause was not found.

That version took 5 to 10% more CPU. Ranking whole-sample vectors and ordering coefficients in AVX2 then saved 7% of the encoder's time at the same picture, and trying the dearer tools less often about 4% for 0.06 dB.
Listing CABAC's bins before coding them, and trying fewer intra modes, saved nothing. Alone and with warm caches, the encoder still takes about a sixth longer than the old one, which however was far dearer to create.

## What failed

| Idea | Result |
|---|---|
| A quantiser for each macroblock, by how much of it the last frames inherited and how soon it leaves the tile | +0.03 dB, before paying for the changes of quantiser. Without frames to look ahead to, too little is known |
| Valuing high frequencies less in references, since later frames keep less of them | -0.06 to -0.12 |
| The same in scaled pictures, by the response of the player's bilinear filter | -0.05 to +0.01 |
| Shrinking by least squares for that filter, or by a sharper cubic | +0.06 to +0.11 on average, but down to -0.3 on one noisy tile, by least squares |
| CABAC's two other sets of contexts; starting the contexts from another quantiser | -0.04 and -0.08; within 0.01 |
| Weaker or stronger deblocking | Within 0.01 |
| Chroma 2 steps finer | Chroma +0.7 for luma -0.06. It was left, since chroma already gains |

## What more CPU would buy

| | dB | Estimated time |
|---|---|---|
| Two rounds of the eight nearest vectors, for the whole macroblock | +0.13 | +39% |
| One round for each partition | +0.07 | +12% |
| Searching all three shapes | +0.10 | +23% |
| Every whole vector within 12 samples | +0.08 | Almost four times |
| Those together, with the neighbours' vectors for partitions | +0.38 | Over three times |

Not tried: intra prediction of 16x16, which the tripod's plain tiles may lack, a second reference, and B slices.
