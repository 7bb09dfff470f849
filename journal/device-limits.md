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
- *Cut when the smoothed load passes 85%, to 70%.* Turn after turn now counts, and one turn does not. **Chosen.**

The thresholds come from that reasoning, and not from a search: the machine was too busy for one. `make measure-devices` is the experiment. One run of it
on a core of a 32-core AMD EPYC that other work shared, with 9 drags by itself and 3 for each forced level:

| Window | Level | Frames/s | Longest gap, ms | Drags at that level in 150 ms |
|---|---|---|---|---|
| Phone | By itself: a third middle, the rest low | 27.3 | 146 | 7 of 9 |
| | Forced low / middle and top mixed / top | 30.0 / 26.7 / 22.5 | 86 / 170 / 216 | 3, 2 and 0 of 3 |
| Laptop | By itself: a third middle, the rest low | 28.2 | 183 | 7 of 9 |
| | Forced low / mostly middle | 30.2 / 26.9 | 86 / 172 | 2 of 2, 1 of 3 |

On half of such a core even the low level, forced, gave 12 frames/s, so that run says nothing.

**Detail** is the window's pixels over its field of view. In the test a window of 320x180 takes an eighth of what 1440x900 does. Without a GPU the
canvas has fewer pixels than the window; that is ignored, since a higher level also has less noise.

**What other browsers showed.** WebKitGTK cropped every tile to the first size that its decoder had seen, which the check page found at once as a
wrong picture. A decoder is now configured again when a keyframe's first bytes differ from the last one's. It also failed on an H.264 chain that
skips seven frames, so H.264 no longer has a fourth temporal layer. The check's clip is encoded by the relay when first
asked for, so that it always has the product's own reference structure.
