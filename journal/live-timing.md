# Timing a live input: a jitter buffer before the decoder

**The problem.** Live frames were timed by arrival, and a burst played at twice the speed. A clip that was smooth as a file had 17 gaps of
80 ms or more in 12 s over RTMP. A frame that the encoder was not ready for was dropped with its sound. Glass to glass was 376 ms.

## Where bursts are absorbed

| Option | Why not, or why |
|---|---|
| At the viewer: stamp frames by their timestamps and send them at once | No delay is added twice. But playout stops at 260 ms, a silence looks like a dead relay, and each burst would be repeated on every viewer's thin link |
| A fixed buffer at the ingest | Either too short for a bad link, or it spends the whole budget on a good one |
| **An adaptive buffer at the ingest** | No delay on a clean link, and everything downstream sees the even frames that it was built for |

A second of raw 8K is 1.3 GB, so the buffer cannot hold pictures. Four are queued, and beyond that ffmpeg blocks and the stream waits compressed.
That also ends the dropping of sound. The price is that a frame's arrival can be measured only if it is under three frames early. Such
frames set the delay. When there has been none for 10 s the delay is too long by an unknown amount, and frames play 10% faster until one is seen.

With the camera sending every 400 ms (`BURST_MS=400 WIDTH=768 make measure-latency`), Chromium drew 450 frames in 15 s, and the longest gap
was 57 ms, against 64 without bursts. It cost 460 ms of delay.

## What ffmpeg held back

1. **A whole frame,** because even the `rawvideo` encoder is frame-threaded. `-threads 1` on the output.
2. **Sound until the next picture.** A frame leaves with the sound up to the next frame, but the muxer released that sound only once it had
   the next picture. The sound's timestamps are now moved a frame earlier, in packets of 5 ms; AVI counts samples, so nothing else changes.

Sound is still the largest part that is ours to pay. At 768 wide on a busy machine it was 177 ms without sound and 312 with, and 287 after the
second change. AAC has the sound of a frame's end some 45 ms after it. Letting pictures go ahead of their sound would save a frame or two, but would take
them from the viewer's margin for retransmission, which is 80 ms.

All these figures are from a 32-core AMD EPYC with a load average over 100, where 1920 wide gave 399 to 420 ms. Both jitter buffers grow with the
scheduler's delays, so they are upper bounds. Two such runs at once, at a fixed size, got only 20 to 26 frames/s and fell 10 s behind: that is
the price of dropping nothing.

Printing the order of chunks for that also showed an old fault: with many cores FLAC's threaded decoder lagged by over a second, the muxer
stopped waiting, and half a second of a file's sound became silence. Sound is now decoded on one thread.

## Colours

ffmpeg's `scale` can convert by each frame's tags, but takes an untagged picture for BT.601, which is wrong for cameras of this size, and
does nothing about primaries or HDR. So a file, or the start of a pushed stream, goes through ffprobe first, and the filter is chosen from
that. The probe also gives the size, so cores are refused or reserved before a decoder starts. A URL that `publish` pulls may be good for only one
connection; it gets `scale`, with BT.709 as the decoder's default. With ffmpeg 8.0 the tests showed the same trap in the export, at 22.7 dB.

## Fisheye

Dual fisheye is 2:1 like a stitched picture. It is recognised by being dark between the circles and lit just inside their tops or bottoms;
a night sky above a blacked-out tripod is dark in both places. It has been tried only on pictures made by ffmpeg's `v360`. Stitching is done
here and not by that filter, because the decision comes after ffmpeg has started, and so that the seam can be blended.
