# The tiler's CPU

**Problem.** An 8K call took 15 to 25 cores, by the machine, and never held 30 frames/s. Of 06bdbae's profile, decoding was 16%, getting pictures out of ffmpeg 13%, scaling 22% and OpenH264 about 40%.
*Cores* are CPU seconds for each second of video. The clip is the hall as a camera would send it: H.264 at 100 Mbit/s for 8K, and 35 for 4K.

## The whole

Three alternating runs of 06bdbae and f0f80764 on a 32-thread AMD EPYC, whose host was busy in the last two. 8K had 24 threads, and 4K the other 8 at the same time. Calls lasted 20 s, and their four
viewers were on loopback, so the middle level could rest after the first 4 s. Cores are medians, and ratios the range of the three pairs.

| | 4K | Ratio | 8K | Ratio |
|---|---|---|---|---|
| Recorded, four viewers | 6.7 to 4.3 | 0.64 | 24.2 to 14.1 | 0.58 to 0.60 |
| Unrecorded, four viewers | 6.7 to 4.1 | 0.61 to 0.65 | 22.9 to 14.0 | 0.58 to 0.64 |
| No viewer, against 06bdbae's row above | 2.8 | 0.42 to 0.43 | 9.1 | 0.36 to 0.41 |
| Every level: 4 s, with the start | 7.1 to 5.1 | 0.71 to 0.77 | 24.7 to 16.6 | 0.60 to 0.71 |
| Export of 4 s: CPU | 10.6 to 4.0 | 0.35 to 0.38 | 40.3 to 14.0 | 0.31 to 0.38 |
| The same: elapsed, for each second | 2.1 to 0.8 | 0.40 to 0.41 | 6.0 to 1.5 | 0.19 to 0.25 |

That missed the aim of 0.5 with four viewers, which [a new loop in the encoder](motion-by-gradients.md) took up. Five minutes of 8K by SRT ran at 3 to 5 frames/s, which showed [a bug](bugs/large-srt-pictures-were-cut.md). The next run showed [another](bugs/an-8k-tiler-jumped-ahead-for-ever.md).

## What each change gains by itself

These are single runs at 8K on a busy machine, where the same run varied by 15%. The table of the encoder below is exact, since its variants took turns frame by frame.

| Change | Gain |
|---|---|
| ffmpeg keeps its memory (`GLIBC_TUNABLES`), and no longer faults in 44 MB for each picture | Handing over pictures fell from 2.75 cores to 0.7. Its main thread had been the cap on the frame rate |
| Scaling in AVX2, with kept 8-bit coefficients, and rows filtered between two transpositions | From 1.45 times the decoder's CPU to 0.6 |
| Prefetching in the scaler, whose time was 70% loads | To about 0.4 |
| OpenH264 with its AVX2 code, inlining and fewer stack checks, and its PSNR in one frame of seven | About 12% of the encoder |
| Its macroblock loop, below | 22 to 32% of the encoder on large pictures, and less at 4K |
| Asking the processor for its features once | 1.4% of all at 4K |
| [Encoding on demand](encoding-on-demand.md) | The middle level, or the top too |

## OpenH264's macroblock loop

OpenH264 has no setting below the one that we used. But it calls its mode decision through a pointer, so `media/include/openh264_speed.h` put ours there, until d32a4f42. Each cell has the time against OpenH264's own,
and the PSNR at equal bytes, over 49 frames.

| | Hall, top | Hall, middle | Hall, low | Tripod |
|---|---|---|---|---|
| Prefetch | 0.88, 0 | 0.86, 0 | 0.87, 0 | 0.90, 0 |
| Take a skip without trying intra | 0.94, +0.03 | 0.94, +0.01 | 0.95, +0.06 | 0.90, +0.10 |
| Partitions only above a cost | 0.96, +0.10 | 0.95, +0.05 | 0.94, +0.01 | 0.98, +0.02 |
| Always try to skip | 0.99, -0.03 | 1.00, +0.02 | 0.98, 0 | 0.98, +0.03 |
| **All four, with prefetches spread out: kept** | 0.78, -0.02 | 0.72, +0.08 | 0.77, +0.10 | 0.68, +0.12 |
| Intra only above a cost | 0.95, -0.22 | 0.93, -0.03 | 0.91, +0.17 | 0.90, -0.05 |
| No intra in predicted frames | 0.94, -1.87 | 0.92, -0.34 | 0.90, -0.02 | 0.91, -0.60 |
| Skip below a fixed error, without a transform | 0.97, -0.07 | 0.98, -0.10 | 0.96, -0.17 | 0.93, +0.02 |
| SAD for SATD in the fine search | 0.98, -0.08 | 0.97, -0.11 | 0.98, -0.06 | 0.99, +0.01 |
| The four, and a quarter-pixel search from the predicted vector in place of the whole search | 0.78, -0.45 | 0.72, -0.14 | 0.78, -0.03 | 0.70, -0.55 |

I expected most of that last one, by smoother vectors. It saved nothing, and stopped in false minima. I had not expected that a seventh of the encoder's time was waiting for memory.

## The picture

Viewport PSNR in `picture.toml` and `picture-2k.toml`, with one simulator for all encoders:

| Encoder | Hall | Tripod |
|---|---|---|
| 06bdbae | 34.22 | 46.44 |
| d9e95959, before these changes, with its shorter chains and refresh frames | 34.09 | |
| With the scaler and AVX2 | 34.08 | 47.73 |
| With the macroblock loop too | 34.06 | 47.71 |

## Not built

- **Decoding into shared memory.** ffmpeg's command line cannot, so it needs a child of our own that links libavcodec, and with it one version of that library. All that it could still save is those 0.7 cores.
  A larger socket buffer, `-avioflags direct` and huge pages saved nothing of them, and a pipe took 1.4.
- **x264 for the tiles.** It takes 0.6 of what OpenH264 took, which is now little less. It is under the GPL, and its chains do not conform.
- **Our own encoder.** With decoding at 3 cores, a third of 06bdbae's CPU leaves 2 for scaling and encoding a gigapixel a second. No software comes near that at this picture.

A graphics card decodes if the machine has one. That is untried, for want of a card.
