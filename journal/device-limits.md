# What a device can decode

**Problem.** The level followed the link alone. On one core 2 of 30 drags were sharp in time where a lower level would have made 19 of 20;
with eight decoders half the view could stay at the base; and a black picture said "LIVE". The old answer to a slow device was fewer
decoders, which leaves holes at the top level.

**Three limits, in the report.** The viewer could simply decode less of what it is sent. But it has only the level that the relay chose, so
it could only leave tiles out, and would still pay for them. So it says what it can use, and the one planner obeys.

**Decoders.** Platforms refuse one by `QuotaExceededError`, by `EncodingError`, or by silence, so the error says little. Any decoder that fails
before its first frame counts as refused, and the limit becomes the number still open. Counting those that *work* would be too few, since a
refusal comes sooner than its neighbours' first frames. A decoder that had worked and is taken back teaches nothing. Two things that I got wrong:
the player's own check of the hardware held a slot, and so taught a limit of seven; and a silent decoder was noticed only while its tile was in view.

**A decoder that keeps a frame back.** Flushing after each frame demands a keyframe next, so each picture would cost its whole chain. Feeding a
unit twice spoils references. So two pictures are in the decoders at once, and up to six if the base's stays silent. The load meter must then
not count a picture that is merely kept: it counts only time with more pictures under way than the base's decoder has been seen to keep.

**Pixels a second.** The load is the time to decode a picture over the time between frames. It needs no knowledge of the device, and includes whatever
else competes for its cores. Frames drawn would be the more direct signal, but a display that redraws at 30 Hz loses some with any load, and
would be driven to the base. Pixels over busy time say where to go in one step, up as well as down, so a level that cannot fit is not tried.

- *Cut after a second above 95%.* On one shared core, a phone's window then stayed at the top level, which fitted a resting view. With drags it fell to 22
  frames/s when forced there, and gaps reached 300 ms: a turn about doubles the work for half a second.
- *Cut when the smoothed load passes 70%, to half of the last sample's throughput, and report a limit before that.* One bad half second cut a
  limit of 218 Mpx/s to 45, and the early limit kept a phone from the top level that it could decode.
- *Cut when the smoothed load passes 80%, by the smoothed throughput.* Levels that were smooth had loads up to 0.7 on average, and those that were
  not had over 1. A rise that fails is not tried again for 10 s. **Chosen.**

## Turns on a slow device

All runs are `make measure-devices`' drags at 8K, on cores of a 32-core AMD EPYC with a load average of 35 to 235, so they scatter.

**What the time went to.** A log of every chain showed that a drag began up to seven at once, four of them for tiles that it never
reached: the view was extrapolated 100 ms, at 400 degrees a second. Tiles out of view went on being decoded too, and all shared the core
equally, so a chain of six frames took 294 ms. A quarter of a core goes to the page and the network at any level.

| The player, with the level forced | Drags at the top level in 150 ms: phone, one core | At the low level: laptop, half a core |
|---|---|---|
| Before | 12 of 24 | 21 of 24 |
| At most 20 degrees ahead, the focus first, and nothing out of view during a chain | 20 and 16 of 24 | 26 of 26, 24 of 27 |
| And the next chain begins as one ends, not with the next picture | 21 of 24 | |
| And low tiles take turns too. **Chosen** | | 23 of 25, beside 21 of 25 without |
| A picture waits 50 ms for a new tile, not 17; and then also one picture at a time | 17 and 14 of 24 | |

I took a spare decoder that is still on a tile's track for cheap. It may be a whole chain behind: counting it as one took the median from
100, 136 and 165 ms to 0, 26 and 51.

**What the relay does with the limit.**

| Option | One core, phone | Half a core, phone and laptop |
|---|---|---|
| A pixel budget in the knapsack; tiles enter at the low level and rise one every 250 ms (96fbd78) | The top level in 2 of 14 drags, median 1.7 s | Laptop 10 of 15 |
| The budget alone | 5 of 24 | 18 of 24, 19 of 32 |
| **One highest level for every tile** | 20 of 20; in other runs it falls to the middle | 19 of 20, 19 of 19 |

The first row had the old player, and the second lacks the last two changes to it. A budget is spent anew as the view moves, so levels
changed in every turn, and tiles out of view cost it nothing, so they came at the top level. The price of one level is that a device
which could decode the top level for its focus alone does not get it.

**A fast link was never trusted.** Its estimate swings between 200 and 600 Mbit/s, each dip counted as a fall, and after a fall no tile rises
to the top level for 1.5 s. A bandwidth above the whole sphere's is now no fall. What remains: a busy core delays the network's thread, the relay takes
that for a queue, and the estimate dips to 1 to 40 Mbit/s for a moment. That causes most of the flicker on one core.

## Other devices

**Detail** is the window's pixels over its field of view. In the test a window of 320x180 takes an eighth of what 1440x900 does. Without a GPU the
canvas has fewer pixels than the window; that is ignored, since a higher level also has less noise.

**What other browsers showed.** WebKitGTK cropped every tile to the first size that its decoder had seen, which the check page found at once as a
wrong picture. A decoder is now configured again when a keyframe's first bytes differ from the last one's. It also failed on an H.264 chain that
skips seven frames, so H.264 no longer has a fourth temporal layer. The check's clip is encoded by the relay when first
asked for, so that it always has the product's own reference structure.

## Levels in place of pixels

The limit in pixels a second is gone. [Behind a real link](browsers-in-the-bench.md), four one-core browsers that could decode the middle level of the 8K hall spent about a third to a half of their time at the low one.
A frame costs its bits, its packets and a fixed amount besides its pixels, and many of the middle level's tiles are as large as the top's, so a throughput that was measured at one level said little about the next.
The relay only ever turned the figure into one highest level. So the viewer now says that level, and steps it by the same load and waits. It settled at the middle level, and tried the top now and then.
The price is a step at a time: a device that can decode only the low level takes two cuts to get there, not one.

[Decoding ahead](decoding-ahead.md) has replaced the rules for turns above.
