# Large keyframes of the base

**Superseded for the real encoder,** whose base is now [so cheap](picture-ladder.md#the-base) that its keyframes go whole.
The synthetic source still cuts them as described here.

## Halved, and no more

**Problem.** No viewer sees a new picture while a keyframe of the base is on its way, and every viewer of a call needs it
at the same moment. On synthetic `still` footage it was 0.7 s' worth of the base's rate at 30 frames/s and 1.4 s' at 15.
That froze viewers on thin links, on full relays and after outages. The real encoder was no better: up to 2.3 s' worth.

**Method.** The camera's OpenH264, with three layers, on a base of 640x320 at 350 kbit/s (208 at 15 frames/s), as for 4K.
Each clip had the fixed quantiser that gave that rate and the interval that the synthetic source would choose, and ran for two
chains. The cut version was encoded at up to five quantisers with its budget held, and its bytes interpolated to the same
PSNR. That is the PSNR of the mean squared error, which punishes a dip more than a mean of decibels does. The clips are
those of `video-encoding.md`, and one made to be as hard as `still`: a frame of the built-in walk, standing, with 200x100
pixels of the fixed camera set into it. Sizes are in seconds of the base's rate.

| Clip | Interval at 30, 15 frames/s | Keyframe | Every 4th |
|---|---|---|---|
| Still | 128, 84 | 0.99, 1.57 | 0.05, 0.07 |
| Fixed camera | 68, 44 | 0.27, 0.42 | 0.06, 0.09 |
| Walk | 72, 40 | 0.33, 0.41 | 0.08, 0.13 |
| Hand-held | 40, 24 | 0.10, 0.16 | 0.06, 0.10 |

### Options

**1. A fixed budget**, as real-time encoders have: a coarse keyframe, then every fourth frame finer by what the budget
allows. I expected 0.3 s to cost little. On the still clip:

| Budget | Frames/s | Dip | Over 2 dB for | Bytes at equal PSNR | At equal mean of dB | The keyframe, and every 4th |
|---|---|---|---|---|---|---|
| 0.3 | 30 | 10.6 dB | 0.53 s | out of reach | +21% | 0.27 0.17 0.19 0.28 0.23 0.30 0.05 |
| 0.4 | 30 | 8.5 | 0.40 | +27% | +11% | 0.37 0.21 0.26 0.35 0.16 0.05 |
| 0.5 | 30 | 6.2 | 0.27 | +13% | +7% | 0.50 0.20 0.38 0.15 0.05 |
| 0.3 | 15 | 13.4 | 2.40 | out of reach | out of reach | 0.28 0.18 0.22 0.30 0.18 0.23 0.20 0.25 0.31 0.25 ... |
| 0.5 | 15 | 10.1 | 1.07 | out of reach | +31% | 0.46 0.29 0.35 0.46 0.36 0.28 0.10 |
| 0.8 | 15 | 6.4 | 0.53 | +19% | +11% | 0.76 0.44 0.53 0.25 0.05 |

Magnified three times, the keyframe of 0.3 s has lost the bricks of a wall and the lettering of a sign, which would come
back every four seconds in a picture that otherwise stands. The one of 0.5 s is a little softer than the whole one.
Rejected, although in the simulator it removed the most freezes.

**2. A fixed factor.** The cost follows how deep the cut is, and hardly the footage. Bytes at equal PSNR:

| Cut by | 1.1 | 1.25 | 1.5 | 2 | 2.5 | 3 |
|---|---|---|---|---|---|---|
| Still, at 30 and 15 frames/s | +1, +3% | +1, +4% | +5, +9% | +13, +19% | +27, +52% | +56%, out of reach |
| Fixed camera | 0, +1% | 0, +2% | 0, +4% | +7, +15% | +19, +36% | +33%, out of reach |
| Walk | 0, +1% | +1, +1% | +3, +4% | +9, +12% | +21, +28% | +35, +55% |
| The deepest dip, dB | 1.6 | 2.5 | 4.2 | 6.4 | 8.5 | 9.3 |

**Chosen:** a keyframe may have 0.4 s' worth or half of its whole size, whichever is more (`keyframes::keyframe_budget`).
So busy footage is never touched, and a walk at 30 frames/s seldom. The camera encodes the keyframe again until it fits.
The frames that sharpen it cannot be encoded twice, so their sizes are foreseen and not enforced.

**Not built.** *A coarser base throughout* does not pulse, but is not equal quality. *Sending the keyframe slowly beside
the old chain* costs no quality, but needs two units for one frame, in the cache, on the wire and in both viewers.
*Cutting tiles' keyframes* would make a tile count as sharp that is not.

**What surprised me.** At the old quantiser the bytes barely change, but a still picture never recovers: predicted frames
ignore small errors, and it stayed 1.5 dB down. Taking the last step 2 finer than the goal made halving cost 13%, not 27%.

### The camera as it is

With its rate control, over five chains after two to settle. Whole, then cut:

| Clip, frames/s | Largest keyframe | Largest other frame | Share of the declared rate | PSNR |
|---|---|---|---|---|
| Still, 30 | 1.55, 0.71 | 0.16, 0.42 | 1.14, 0.98 | 42.9, 41.2 |
| Still, 15 | 2.32, 1.03 | 0.16, 0.71 | 1.11, 0.98 | 41.8, 39.6 |
| Fixed camera, 15 | 0.51, 0.40 | 0.14, 0.25 | 1.02, 1.00 | 35.2, 35.0 |
| Walk, 30 | 0.41, 0.40 | 0.10, 0.14 | 1.02, 1.02 | 28.1, 28.1 |
| Walk, 15 | 0.60, 0.39 | 0.19, 0.34 | 1.08, 1.07 | 26.8, 26.7 |

The other three were never cut. While a take's rate is still settling a predicted frame can pass the budget: the largest
unit of the walk's first two chains at 15 frames/s was 0.96, where it had been 1.22.

### The synthetic source

It cuts by the same rule. The whole chain then has 2% more bytes, rising evenly to 20% for a halved keyframe, which is
above every figure in the table up to there. What was cut fills every fourth frame up to the budget, which is sooner than
the real encoder sends it. Tiles and all intervals are unchanged. `--whole-keyframes` gives the old sizes.

In `sim`, whole and then cut, on the training traces. The first six rows are one run of the scenario's first call with 80 viewers.

| Scenario | Turns in 150 ms | First picture at p99, less 3 RTT |
|---|---|---|
| swing | 99.2, 99.1% | 466, 466 ms |
| mobile | 97.8, 97.5% | 660, 661 |
| snap | 99.9, 99.8% | 219, 219 |
| swing, `still` | 96.6, 95.8% | 481, 572 |
| swing, 15 frames/s | 92.8, 92.5% | 603, 736 |
| swing, `still` at 15 frames/s | 75.9, 76.3% | 741, 879 |

| `audit-still` with 10 viewers, seeds 1 to 8 | Runs with a freeze | Longest gap | First picture |
|---|---|---|---|
| 30 frames/s | 0, 0 | 337, 302 ms | 605 to 743, 665 to 871 ms |
| 15 frames/s | 4, 0 | 767, 440 ms | 856 to 1,060, 994 to 1,300 ms |

Of 23 random trials that had lately frozen, 12 still did with whole keyframes and 5 with cut ones, one of them new. They
were picked for failing, so any change flatters itself there. On 600 new ones (`chaos --from 7100000 --seeds 600`)
none failed either way, and refusals fell from 74 to 49.

Admission sizes a viewer's claim by the keyframe as sent, not by the frames that sharpen it, since each of those brings a
new picture. `overload` at a quarter of its size admitted 67 and then 68 viewers; at 15 frames/s, 21 and 66; on `still`,
20 and 86; on both, 9 and 21. Of 19 runs of the last three with cut keyframes, one had a freeze, of 536 ms: a keyframe that
was still 123 kB after halving, on a 3 Mbit/s link. None of the 11 with whole keyframes had one.

**Costs.** A newcomer needs the whole chain, which is up to a fifth larger: on `still` at 15 frames/s and a link of three
times the base, the `join` guard now mostly fails. Each cut keyframe is encoded at least twice. And half is no absolute
limit: a keyframe of 2 s still leaves one of 1 s.

## Bounding the frames that sharpen it

On seed 1003 half a keyframe took 550 ms of the link, and we had blamed it. But a keyframe has the viewer's delay to arrive in. What froze
was the frame that sharpens it, which was as large and came when the delay was spent. So that is now bounded by time: 0.8 s of the base's
rate, or 425 ms of the thinnest link (`keyframes::sharpening_budget`). The keyframe is still [halved](base-keyframes.md).

We measured the choices on OpenH264 as before, with a new still clip. Sizes are in seconds of the base's rate. Bytes are at equal PSNR, of the mean
squared error and then as a mean of decibels.

| Frames/s, whole keyframe | Keyframe, and what a step aims at | The largest step | Bytes |
|---|---|---|---|
| 15, 1.56 | Half, 0.62 | 0.52 | +21%, +11% |
| | Half, 0.48 | 0.51 | +30%, +14% |
| | Half, 0.32 | 0.33 | out of reach, +33% |
| | Cut by 2.5, 0.50 | 0.54 | +75%, +18% |
| 10, 2.11 | Half, 0.85 | 0.69 | +29%, +15% |
| | Half, 0.64 | 0.58 | +78%, +26% |
| | Half, 0.48 | 0.51 | out of reach, +42% |
| | 0.8, 0.64 | 0.69 | out of reach, +26% |

So one bound for keyframes too would have been dear, and so would smaller steps. The real encoder's steps stay under 0.8 s by themselves up to a
keyframe of about 2 s, and the bound changes nothing for it below that. The synthetic source fills its steps, and charges 2% and 18% for each step after
the first: 20% for two as before, 31% for the second clip, 53% for seed 1003. Beyond a keyframe of about 2.1 s that is equal quality only as a mean of
decibels. At 6 frames/s smaller steps reached it in neither sense. There the base gives up some quality to the promise.

A step and one lost packet on a long path still came to 540 ms. Two more things were wrong:

- The small frames between a keyframe and its step were skipped for being late, though they take 10 ms. They now go, and are the viewer's reserve.
- The second copy of a repair waited until nothing of the base was owed. The unsent rest of a large unit counts as owed, so it waited 300 ms.

| `audit-still.toml` at 15 frames/s | Seeds | Gaps over 400 ms | Freezes | Longest |
|---|---|---|---|---|
| Before | 1001 to 1016 | 40 | 38 | 620 |
| Bounded steps | 1001 to 1060 | 24 | 3 | 549 |
| And the small frames | 1001 to 1060 | 3 | 0 | 453 |
| The same | 2001 to 2060 | 8 | 2 | 526 |
| And the second copy | 2001 to 2060 | 6 | 0 | 456 |
| The same, on seeds never run | 3001 to 3060 | 20 | 0 | 467 |

One of those two freezes was a death just after a keyframe, with a packet lost in the reserve. Nothing was done about that, so it can recur.
