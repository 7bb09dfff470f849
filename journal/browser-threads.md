# The player: three threads, drawing, seams and sound

**Problem.** A viewer has three jobs that get in each other's way. Packets must be timed to a fraction of a millisecond,
because the relay's estimate of the link is made from those times. Decoding a picture takes several turns of an event
loop (`decode`, the output callback, `copyTo`). And drawing may hold its thread for a long time.

Figures are from headless Chromium 156 without a GPU, in a window of 1280x720, on 12 cores of a busy 2.3 GHz Xeon VM,
with the 4K scene. Each is one run of five seconds, so they show sizes and no more.

## Where to decode

The first version had the network in a worker and all else on the page's thread. I reasoned that decoders run on threads
of their own and that WebGL only queues commands, so the page's thread would be idle. Its JavaScript was indeed idle,
at under 1 ms a frame. But without a GPU the compositor reads the canvas back *on that thread*, and waits for the whole
redraw, about 35 ms. Each turn of the event loop that a picture needed waited behind one.

| While panning | Redraws a second | Source frames a second | Decoding a picture, median | Decoders thought affordable |
|---|---|---|---|---|
| Decoding on the page's thread | 23 | 9.6 | 86 ms | 6, the least |
| In its own worker, with the cheaper drawing below | 60 | 30 | under 5 ms | 32 |
| The same on 4 cores, with three relays and the camera | 57 | 30 | 15 ms | 32 |
| The same, but drawing every pixel of the window | 24 | 23 | | 32 |

The last row shows the worker's own share: redraws as slow as before, and over twice the frames. It also shields the
picture from whatever else an embedding page does.

Not chosen: decoding in the network's worker, where copying a dozen frames would bunch the arrival times; and an
`OffscreenCanvas` in the decoders' worker, which would only move the wait back in front of the decoders. Neither was built.

## What drawing costs

CPU in the GPU process for one redraw at 1280x720:

| Drawn | ms |
|---|---|
| Tiles, then the whole base behind them with a depth test | 109 |
| Tiles alone, with the depth test | 61 |
| Tiles alone | 57 |
| Tiles alone, sampling one texture and not three | 33 |
| Nothing | 8 |

I had counted on the depth test to spare the hidden base. The software rasteriser shades it all the same. So each tile
is now drawn once, from its own image or from its part of the base, and tiles off the screen not at all. Packing the
planes into one texture would save 24 ms here, but would cost every device a pass over each decoded pixel in JavaScript.
Instead, where WebGL says that it is software, the canvas has at most 960x540 pixels, which is all that a 4K camera has
in a 90-degree view.

## Decoding after composing

A frame is composed when it is due, exactly as in the native viewer, and only then decoded. The other way is to decode
units as they come, up to 250 ms early. That would hold eight frames for each tile, which stalls a decoder, and decode
tiles that the head never reaches. Decoding late costs less than I feared: over 28 turns, the screen became sharp a
median of 17 ms after the composed pictures did, and at worst 74 ms. The playout delay is 25 ms shorter to pay for it.

Pictures are decoded one at a time, the newest first. A slow device therefore skips frames, which temporal layers make
cheap, and does not flicker between sharp and soft. A picture waits up to 200 ms for a tile that it has been showing,
but only one frame's time for a new tile's chain.

## Slow links: the gaze's clock

Only 69% of snap turns were sharp in time at 8 Mbit/s, and 4% at 4 Mbit/s and 150 ms. We had put that down to the round
trip and the chains. But `sim` with the same rates, spacing, view and heads gave 100% and 85%, with medians of 20 and
109 ms against the browser's 134 and 222. So the camera was not too big for the link. Timing each turn three times, by
the pictures composed, decoded and drawn, showed that decoding was not the cause either: the tiles were late in coming.

A gaze was stamped when the network's thread heard of it, which is a redraw and a message after it was true, give or take
3 ms. The relay finds where a turn will end from its acceleration over three samples 16 ms apart, and that much jitter
drowns it. Now a gaze bears its input event's time, carried over to the worker's clock by the quickest message lately.
An input that misses one redraw is no longer taken to have stopped.

| Median of 28 turns, on 12 cores of a shared Xeon VM | Composed | Decoded | Drawn | Within 150 ms |
|---|---|---|---|---|
| 8 Mbit/s, 40 ms: before | 79 ms | 96 ms | 100 ms | 86% |
| After, in two runs | 55, 33 ms | 76, 53 ms | 79, 53 ms | 96%, 100% |
| 4 Mbit/s, 150 ms: after | 118 ms | 134 ms | 137 ms | 71% |

What is left over the simulator is mostly the 20 ms of decoding a chain in software. As in `snap`, the measured head
follows the very curve that the relay fits, so a real hand will gain less.

## Seams, sound, and measuring in a browser

**Seams.** A sharp tile beside the base has an edge like a cut. Only what the same frame has can be used to soften it.

- *Fading into the base everywhere* would put a stripe between two levels that is softer than either.
- *A map of sharpness over the picture,* sampled for every pixel, costs all pixels for the sake of few, and a cube's faces are not
  neighbours in the picture.
- *A second pass over the mesh's outermost cells,* about three degrees. Each vertex on the border knows which tiles meet there on the sphere,
  and is opaque if one of them is lower. Beside the base the pass draws the base. Beside a lower level, which this tile does not have, it draws
  the tile blurred to the neighbour's pixel size, on each axis. A view of one level draws nothing more. **Chosen.**

In screenshots of one frame with and without, the cut against the base becomes a falling out of focus. It costs three degrees of sharpness
there. Between the middle and the top level there was no seam to see at 960 pixels, either way. It has not been watched on a real screen.

**Sound.** It used to jump when it was 60 ms from the picture, which a clock that runs 3% slow would make a click every two seconds. Resampling by
3% is half a semitone, and the 20% of a refill far more. So a packet gains or loses one period of its waveform, as in NetEq, whenever the sound is 15 ms
off. Units also go to the page as they arrive, not with the next picture: at the shortest delay they would all have been too late. Nobody has listened to it.

**Timing a turn in the player.** The overlay used the level that the link owes. In a small window, on a slow device or behind a thin uplink, every turn then
read "over 2 s". It now times a turn until the focus is as sharp as it was before. `make measure-browser` still uses the owed level.

**The throttle** held all of the round trip on the way down. That made glass to glass 20 ms too long at 40 ms, and a gaze too early. It now delays both ways.
