# Motion by gradients: our own loop over a predicted frame

**Superseded** by [our own encoder](own-h264-encoder.md), which keeps this search.

**Problem.** A call with four viewers took [0.58 to 0.65](tiler-cpu.md) of 06bdbae's CPU, against an aim of 0.5. Shorter chains had also put the hall 0.23 dB below 06bdbae.
OpenH264 was two fifths of the profile, spread over a hundred functions, so none of them was worth tuning.

**Design.** OpenH264 calls the coder of a predicted slice through a pointer, and `media/include/inter` takes that place. A macroblock has one vector. Its gradients and a prediction's error say
in one step where a better prediction lies, so a macroblock takes 1.7 interpolations on average. Blocks whose coefficients save less than their bits cost are dropped.
OpenH264 still does the keyframes, transforms, CABAC and deblocking. It needs AVX2. Other processors run OpenH264's own loop, which is slower and softer.

## The encoder alone

A seventh of a take's tracks were replayed for 40 frames each, with their own quantisers, and the variants took turns frame by frame. Each cell has the time against the loop of 7969b819,
and the luma PSNR at equal bytes. The first three clips were also those that the constants were tuned on. These rows lack the ring and the borrowed picture.

| Hall, 8K | Hall, 4K | Tripod | Hall with noise | Hall with a shaking camera |
|---|---|---|---|---|
| 0.71, +1.52 | 0.70, +1.04 | 0.82, +0.08 | 0.73, +0.66 | 0.70, +1.83 |

The hall is synthetic, and its motion is smooth. No real footage of a moving camera was at hand, and on the real tripod the picture gains nothing.

| Part | What it gains by itself at 8K, in dB |
|---|---|
| The first version, untuned, which took 0.73 of the time | 0.52 |
| The reference's vector as a candidate | 0.32 |
| Searching whole samples from an error of 30 bits, and not 100 | 0.16 |
| Four steps along the gradients, and not two. One step loses 0.23 | 0.11 |
| The last frame's vectors, scaled by their temporal layer, in place of the reference's | About 0.5. It was measured only together with new constants, which made 1.05 in all |
| Dropping blocks, against valuing their error 1.7 times as high | 0.21 |
| A ring of eight places around a poor start | 0.04, and 0.2 with a shaking camera |
| Strengths of deblocking in vectors | None, and about 1% of the time |
| Encoding the caller's picture where it lies | None. The copy and the comparison were 6% of the encoder's profile |

I expected to trade picture for time. But the search was never the cost: no threshold moved the time by more than 5%, while each that made the search lazier lost up to 0.7 dB.
A macroblock's time goes to memory and to CABAC, and a better vector saves both. I also expected to need partitions, and never built them.

## Spending the gain

Viewport PSNR in `picture.toml` and `picture-2k.toml`, on one seed, with one simulator for all encoders. Every row has the same budget of bitrate.

| Encoder | Hall | Its 5th percentile | Tripod |
|---|---|---|---|
| 06bdbae | 34.39 | 28.18 | 46.49 |
| 7969b819 | 34.16 | 28.08 | 47.67 |
| The new loop, without the ring | 35.61 | 29.28 | 47.54 |
| **With the ring, and `encoder.pixel_price` 64 in place of 32: kept** | 35.35 | 28.94 | 47.49 |
| 80, without the ring | 35.16 | 28.70 | |
| 160 | 34.60 | 28.05 | 47.42 |
| 200 | 34.32 | 27.57 | |

Fewer pixels are a poor trade: 160 saved 6% of a 4K call's user time for a whole decibel. At equal bitrate keyframes are now about a tenth larger. What that does to the turns on footage was not measured.

## The whole

An unrecorded call with four viewers on loopback, by `scripts/tiler_cpu.py`, in turn with 06bdbae on eight reserved threads of a busy AMD EPYC. The clip was 4 s of the hall, repeated.
Every level is encoded for a call's first 4 s, and then the middle one rests. 8K ran slower than real time there.

| | 06bdbae, cores | Now | Ratio |
|---|---|---|---|
| 4K, 20 s | 5.51, 5.43, 5.62 | 2.77, 2.66, 2.96 | 0.50, 0.49, 0.53 |
| 4K, 60 s | 5.86 | 2.79 | 0.48 |
| 8K, 20 s | 17.1, 18.0, 19.6 | 8.6, 8.3, 8.0 | 0.50, 0.46, 0.41 |

Decoding is now over a third of a call, getting pictures out of ffmpeg an eighth, and scaling a tenth. These gained nothing that showed above the noise: huge pages or `-flags2 fast` in ffmpeg,
another `memcpy` there, and a larger socket buffer with unbuffered writes. Shared memory was not built.

Three later alternating runs of an unrecorded 4K call took 0.505, 0.484 and 0.498 of the CPU of 06bdbae.
