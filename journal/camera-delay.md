# The camera's delay

**Problem.** An 8K call stayed 3.5 to 4 s behind its camera, and a 4K one on a busy machine 1.8 s. The first picture took 3.3 s at 8K.

## How it was measured

A script was the camera, and sent each picture at its timestamp. Eight native viewers on loopback reported in turn which frame they showed. So the figures lack the camera's encoder, a network and a screen, and a first picture is good to 60 ms.
The clip was the hall in H.264 at 12, 35 and 100 Mbit/s, with one slice, a keyframe every 2 s and AAC, and the call was recorded. Dev builds ran on a quiet AMD EPYC of 32 threads, the three sizes at once on 6, 8 and 18 of them.
fd232922 and the change took turns three times. A range is of those three runs, and a single figure is of one.

| By RTMP | | 1920 | 4K | 8K |
|---|---|---|---|---|
| First picture, s | fd232922 | 1.01–1.18 | 1.57–1.73 | 3.25–3.61 |
| | Now | 0.56–0.61 | 0.62–0.76 | 1.11–1.16 |
| | Aim | | 0.7 | 1 |
| Delay in seconds 6 to 10, ms | fd232922 | 371–379 | 401–443 | 3,485–4,015 |
| | Now | 368–376 | 442–446 | 705–967 |
| Delay in seconds 20 to 25, ms | fd232922 | 366–381 | 451–459 | 3,421–4,033 |
| | Now | 202–206 | 283–288 | 673–696 |
| | Aim, from the fifth second | 140 | 220 | 550 |
| Freeze when the tiler is killed, s | fd232922 | | 0.71–0.98 | 2.06–2.17 |
| | Now | | 0.74–1.05 | 1.34–2.40 |
| | Aim | | 0.8 | 1.7 |

Only the first picture at 4K is about at its aim. SRT added 45 ms at 1920, where it had added 70, and about 25 at 4K. At 8K with small keyframes (60 Mbit/s, a buffer of 5 Mbit) the delay was 498 ms, against an aim of 330. The tiler and its decoder together took 3.1 threads at 4K and 11 at 8K, as before.

## Each change by itself

| Alone | 4K: first picture, and delay in seconds 10 to 15 | 8K: the same |
|---|---|---|
| Opening without decoding twice | 0.64 s, 329 ms | 1.19 s, 1,450 ms |
| A backlog is never forgiven | 1.56 s, 355 ms | 2.99 s, 3,248 ms |
| A picture is written in one call, to a socket of 4 MiB | 1.55 s, 369 ms | 3.04 s, 2,963 ms |
| All three | 0.62–0.76 s, 335–344 ms | 1.11–1.16 s, 629–663 ms |

All four rows have the change of playout below.

- **Opening.** ffprobe decoded several pictures on one thread to learn their size, and then ffmpeg did so again. The size now comes from the parameter set, and ffmpeg studies only what it must: pictures that are reordered and do not say how far, and AAC in LATM. The first try left LATM silent, which a test found. An everyday frame rate is known after 0.2 s and not 0.5. The floor is that study and one keyframe: 0.3 s at 4K and 0.5 at 8K.
- **The backlog.** The debt of opening was forgiven after 1.5 s without a gain, and a cold decoder gains nothing. Slow keyframes then passed for jitter. The jitter buffer now sees what waits *before* the decoder. It forgives nothing while that stands, and takes a backlog that has stood for 2.5 s for a debt. Alone this does little at 8K, since the old pipe left no speed to catch up with. It pays on a tiler that is short of cores: 4K on four shared ones went from 1,850 ms to 490–540, together with the other two, in one run each.
- **The pipe.** At 4K, ffmpeg's main thread took 6.2 ms a picture, 5.6 with `-avioflags direct`, and 4.6 with the larger socket too. A pipe of 1 MiB was worse, at 7.4, and huge pages gained nothing.
- **Playout.** The encoder's first frames are late on every link, and the viewer remembered that as jitter for 30 s. It now ignores a take's first 4 s. At 1920 that alone took the delay in seconds 20 to 25 from 371–377 ms to 202–206.

## A swinging uplink

A stream 1920 wide went by SRT through a router whose rate changed every 2 s, between 0.6 and 2 times the stream's, with a queue of 200 ms. Each figure is of one run of 60 s on a busy machine.

| Median delay and longest freeze, ms | fd232922 | Just before this change | Now |
|---|---|---|---|
| Seed 101 | | 1,431 and 1,521 | 959 and 346 |
| Seed 411 | 769 and 260 | | 739 and 295 |
| Seed 412 | 805 and 232 | | 878 and 433 |

So the median is under the aim of 1.1 s, but no better than that of fd232922, which dropped what came late. Its damaged pictures were not counted here. The last run showed 49 pictures too few at its end. The script hangs up 0.2 s after its last picture, whatever it has yet to send, which is the likely cause and was not checked.

The delay that a trough has built up is now given back 2.5 s after it, and not slowly after 10 s. The cost is that an uplink which stalls every 3 to 10 s freezes viewers each time, and then plays fast. That was not measured.

## ffmpeg's pipe, or a child on libavcodec

A prototype in C decodes into shared memory under seccomp, and announces each picture as soon as it is whole. It takes only 8-bit pictures without B-frames. Both were fed in real time, with nothing behind them.

| Through the decoder, ms | Median | Most | Threads used |
|---|---|---|---|
| 4K: the mended pipe, on a busy machine | 40 | 124 | 1.1 |
| The child | 28 | 104 | 0.9 |
| 8K: the old pipe | 1,557 | 1,606 | 4.3 |
| The mended pipe | 260 | 310 | 4.0 |
| The child | 87 | 278 | 2.9 |
| 8K with small keyframes: the mended pipe | 256 | 270 | 3.2 |
| The same with 5 frame threads and not 8 | 157 | 182 | 3.2 |
| The child | 64 | 119 | 2.1 |

The jitter buffer covers the slowest picture, so the second column counts. With ordinary keyframes the child gains 20 to 30 ms, since the keyframe's own decoding is the floor. With small ones it gains 150 ms, and at 8K it always saves a thread. The pipe stays for now: the child would need every conversion, hardware decoding, and a build for each version of libavcodec, beside the ffmpeg that named inputs still need. It has not been built into the product, and it is the way to the aims for small keyframes and for threads.

## What bounds the rest

| Stage, ms | 1920 | 4K | 8K | Floor |
|---|---|---|---|---|
| Decoding the slowest picture, and the pipe | about 45 | 124 | 310 | One keyframe on one thread: 30, 104 and 278 |
| Waiting for the frame's sound | about 50 | | | 0, if sound travelled apart from its frame. It overlaps with decoding |
| Playout | 80 | 80 | 80 or more | One RTT |

The first two cells at 1920 are estimates.

- **A viewer's first 14 s** still have up to 260 ms of playout: it watches its link for 8 s, and then shortens the delay by 3%. That guards its first failover, and was not touched.
- **A new tiler** must decode from the last keyframe, up to 2 s of pictures, at under twice their speed. A quicker opening did not shorten the freeze. Only a standby that already decodes would, and there is none.
- HEVC, a call of half an hour, and Chromium were not measured.

## Sound without a wait

The sections above were written before this one. Each frame was traced through the stages, at 1920 on a busy machine, in one run each.

| Ms after its push: median, and most | Before | With the first change |
|---|---|---|
| Decoded | 12, 42 | 12, 49 |
| Has its sound | 78, 108 | 52, 82 |
| Leaves the jitter buffer | 117 | 82 |
| Encoded | 124 | 92 |
| At the viewer | 135 | 99 |

- **A filter held the sound.** `asetnsamples` gave up one short packet for each that it was given, and the rest only when the next picture had been decoded. A bitstream filter gives all at once, which gained 35 ms.
  Named inputs keep the filter, since the new order changed a recorded pipe's sound where its size changes. Why was not traced.
- **A keyframe stood in the sound's way.** On one thread, a frame's sound waits behind the next picture. Pictures of a million pixels or more now get two. By the table that gains about 25 ms, but it was not measured alone.

These are from a quiet AMD EPYC of 32 threads, with the same clips and four viewers. A range is of three runs. The first two sizes ran at once beside 8K, on 4 and 8 threads, in turn with fd232922.
Its 8K had 20 threads. Today's 8K was run afterwards, alone on all 32, which flatters it.

| By RTMP, recorded | | 1920 | 4K | 8K |
|---|---|---|---|---|
| Delay after 15 s, ms | fd232922 | 349–379 | 456–474 | 3,184–4,185 |
| | Now | 148–161 | 223–271 | 525–567 |
| | Aim | 140 | 220 | 550 |
| Delay in seconds 5 to 10, ms | Now | 323–333 | 385–409 | 557–578 |
| First picture, s, good to a quarter | fd232922 | 1.1–1.4 | 1.7–1.9 | 3.3–3.6 |
| | Now | 0.7–0.8 | 0.8–0.9 | 1.0–1.3 |
| Threads | fd232922 | 1.0–1.2 | 2.8–3.3 | 10.1–10.7 |
| | Now | 1.2 | 3.2–3.5 | 10.8–11.0 |

In one run each, in seconds 5 to 10, SRT added 43 ms at 1920 and 40 at 4K, and HEVC by RTMP none and 18. With small keyframes 8K took 414 ms, against an aim of 330.
A call of half an hour at 1920, unrecorded and on a busy machine, did not drift: the medians of its six parts were 191, 188, 201, 190, 182 and 158 ms.
SRT and HEVC at 8K were run only on six threads, where they fell behind. The swinging uplink and Chromium were not measured again.

**What bounds it.** A recorded frame needs 60 ms of sound from its own start, or its keyframe's decoding if that is longer. Encoding and sending add about 15 ms at 1920, and playout 80. For a viewer's first 14 s, playout adds up to 180 ms more.

### What failed

- **Six decoding threads at 8K,** in place of eight, hold two pictures fewer. One run had 492 ms, but two stayed 1.4 s behind, and HEVC fell 10 s behind.
- **A short playout from the start on a near, fast link without loss** (9197c780). With real processes the delay still fell only after 8 s, as before. The likely cause is that a link which is never full has no measured rate. It was removed.
  A rule that needs no rate would change every viewer's first seconds, and must be tried on the seeded fault tests first.
- **A child on libavcodec** (fb335467) decodes under seccomp into shared memory, and lets H.264 go as soon as its last row is whole. Each figure is of one or two runs, in seconds 5 to 10, while playout was still long.

  | | 1920 | 4K | 8K | 8K with small keyframes |
  |---|---|---|---|---|
  | The pipe, ms | 323–333 | 385–409 | 557–578 | 552 |
  | The child, ms | 323 | 383 | 543 | 428–433 |
  | The pipe, threads | 1.2 | 3.2–3.5 | 10.8–11.0 | 9.5 |
  | The child, threads | 1.1 | 3.1 | 9.8 | 10.0–10.2 |

  It had fewer cores than the pipe at 8K. It gains 120 ms with small keyframes, and little otherwise. It lacks hardware decoding, 10 bits, full range, interlacing, side data, thinning and ambisonics, and needs a build for each version of libavcodec. So the pipe stays.

## Telling the owner

A call's `problem` blames keyframes if, for two windows of 10 s, the call is 0.25 s behind and its latest frame lies at a keyframe while most have 80 ms to spare. It blames the bitrate if arrivals vary by 0.5 s in both.
A guess from the keyframes' sizes was not built, since what they cost depends on the machine. Only the rule has tests, and no real camera has shown it.

## Beside fd232922, with our own encoder

`scripts/camera_delay.py` and `make measure-latency` ran on a quiet AMD EPYC of 32 threads, with plain builds. fd232922 and 0698247e took turns three times.
Three or four measurements shared the machine at a time, and kept about 12 threads busy. Native calls were recorded and had eight viewers, so a first picture is good to an eighth of a second.

| H.264 by RTMP | | 1920 | 4K | 8K |
|---|---|---|---|---|
| Delay in seconds 33 to 43, ms | fd232922 | 228, 220, 214 | 330, 311, 300 | 4,712, 3,301, 3,020 |
| | Now | 168, 170, 173 | 233, 221, 235 | 583, 655, 649 |
| | Aim | 140 | 220 | 550 |
| Delay in seconds 5 to 10, ms | fd232922 | 395, 380, 375 | 436, 433, 432 | 4,866, 3,406, 3,135 |
| | Now | 333, 335, 334 | 381, 391, 396 | 568, 557, 612 |
| First picture, s | fd232922 | 1.14, 1.25, 1.11 | 1.72, 1.85, 1.60 | 3.50, 3.35, 3.14 |
| | Now | 0.51, 0.61, 0.56 | 0.67, 0.70, 0.71 | 1.12, 1.14, 1.19 |
| | Aim | | 0.7 | 1 |
| Threads | fd232922 | 1.0 | 2.7, 2.8, 2.7 | 9.9, 9.9, 9.5 |
| | Now | 1.0, 1.1, 1.1 | 2.9, 2.9, 3.0 | 9.9, 10.2, 10.7 |
| | Aim | | 2.8 | 8.5 |
| Glass to glass in Chromium, ms | fd232922 | 324, 349, 342 | 363, 357, 399 | See below |
| | Now | 267, 276, 277 | 275, 286, 275 | |

fd232922 was still shortening its playout in those seconds, and Chromium's were 28 to 43. An earlier study of it, from the 45th second on, had 169 and 237 ms for a native viewer. So at 1920 and 4K the gain is in a call's first 40 s.

By SRT at 1920, a native viewer had 208, 200 and 200 ms, against 300, 284 and 281. So SRT adds 27 to 40 ms, for an aim of 35. Chromium had 296, 304 and 284 ms, and fd232922 419 in one run.
*Go live* had 196, 189 and 208 ms, within its aim of 250. The 331 ms of an earlier run was its busy machine's.

**The first figures for 8K in Chromium were false,** at 13 s and 56 s. ffmpeg's `fast_bilinear` shifts a picture that it enlarges 42 times by half of the clock's square, so other bits were read. The camera now uses `bilinear`, and more threads.

Then the clock could be read, but only 195 to 223 frames were drawn in 15 s, and they were 15 to 18 s old. fd232922 did the same, with 207 frames and 17 s. Native viewers get every frame of an 8K camera that only replays a clip, so the likely cause is the ffmpeg that encodes the clock.
That was not traced, and **glass to glass at 8K is still not known.**

a44a8580 then ran 8K three more times, by `make build` and alone on the machine. **Two of those calls began 1.5 s behind, and one stayed there.**

| 8K by RTMP | | | |
|---|---|---|---|
| Delay in seconds 5 to 10, ms | 1,465 | 1,482 | 550 |
| Delay in seconds 20 to 30, ms | 598 | 1,645 | 611 |
| First picture, s | 1.11 | 1.32 | 1.17 |
| Threads | 11.8 | 11.6 | 10.5 |
| The machine's threads waited for their host, s in 150 | 8.6 | 3.1 | 0.7 |

The two slow runs took a tenth more CPU for the same work, so the decoder probably had no speed left to catch up with. In the second, a viewer showed only 840 of the 900 pictures before the script ended, about as many fewer as it was behind when the camera hung up.
Neither was traced, and that recording was not read back.

**What bounds each missed aim** is as before, and no stage showed a cheap gain.

| Aim | Bound |
|---|---|
| The delay from the fifth second | A new viewer's playout, which is 150 to 165 ms longer at 1920 and 4K while it watches its link. It guards the first failover |
| 140 ms at 1920 | A recorded frame waits for 60 ms of sound, and playout takes 80 |
| 220 ms at 4K, and 550 at 8K | One thread decodes each keyframe, in 104 and 278 ms, and every frame is held as long. The pipe adds 20 to 30 |
| A first picture in 1 s at 8K | The study of the frame rate and one keyframe take 0.5 s, and the first encoding most of the rest |
| 2.8 and 8.5 threads | ffmpeg takes about 1 and 4, of which the child on libavcodec would save a fifth to a quarter. It lacks hardware decoding and most formats |

Those stages were not traced again. Freezes at a tiler's death, HEVC, a call of half an hour and the swinging uplink were not measured again either.
