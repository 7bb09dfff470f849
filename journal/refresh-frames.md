# The price of entering a tile

**Problem.** With free chains, late turns would fall from 2.2 to 0.6% on `swing`, and from 10.6 to 0.8% in storms. Fixed cameras were the worst: a synthetic
top-level keyframe has 150 kB, came every 44 frames, and was half of the track's bytes. Only 39% of snap turns were in time there.

**Method.** Each structure was encoded at two fixed quantisers, and its sizes interpolated to the PSNR of the first row of its table. *Cold* is the mean size of a
frame's whole chain, and *warm* is that without the keyframe. A *refresh frame* is predicted straight from the keyframe, which is a long-term reference, as in
surveillance cameras. Sizes are in kB, and a tenth more bytes is worth about 0.4 dB. Turns are from `sim` on one seed, with one call of a scenario, so half a point is noise.

## Long-lived keyframes on still footage: chosen

| Clip, encoder | Keyframe, refresh frame every | Keyframe | Refresh | Layers 0, 1, 2 | Mean frame | Cold | Warm |
|---|---|---|---|---|---|---|---|
| Tripod, OpenH264 | 128, never (as before) | 138 | | 8.0, 2.1, 0.93 | 4.03 | 264 | 126 |
| | 32, never | 129 | | 6.9, 1.95, 0.84 | 6.43 | 154 | 25 |
| | 512, never | 146 | | 8.7, 2.3, 1.0 | 3.51 | 703 | 556 |
| | 512, 64 | 143 | 20.2 | 8.5, 2.2, 0.96 | 3.58 | 226 | 83 |
| | **512, 32** | 142 | 19.3 | 8.35, 2.19, 0.96 | 3.69 | 191 | 49 |
| | 512, 16 | 142 | 18.9 | 8.2, 2.2, 0.95 | 3.99 | 174 | 32 |
| | 512, 4 | 141 | 18.6 | –, 2.1, 0.94 | 5.87 | 161 | 20 |
| OpenCV's `vtest.avi`, OpenH264 | 128, never | 46 | | 3.8, 1.6, 0.90 | 2.13 | 104 | 58 |
| | **512, 32** | 48 | 8.3 | 4.5, 1.7, 0.98 | 2.23 | 72 | 25 |
| Tripod, libaom | 512, eight layers (as before) | 215 | | | 2.77 | 299 | 83 |
| | **512, 32** | 237 | 10.8 | 5.4, 1.7, 0.77 | 2.77 | 267 | 30 |

The tripod clip is 3 s played to and fro, so its keyframe never ages much. The 512 frames of `vtest.avi` are 51 s of people walking, and there the structure costs
5% more bytes, where the tripod saves 8%. The encoder makes a new keyframe once the growth of its refresh frames has cost as much as one (`encode/refreshes.rs`).

| The real tripod, `picture-2k.toml` | Viewport PSNR | 5th percentile | Turns in time |
|---|---|---|---|
| H.264 before | 46.43 | 39.10 | 92.9% |
| **H.264** | 47.40 | 39.89 | 96.0% |
| H.264, with keyframes 3 steps finer | 47.72 | 40.79 | 95.4% |
| AV1 before | 47.69 | 42.00 | 96.7% |
| **AV1** | 48.25 | 42.00 | 97.3% |

**The synthetic source** scales its sizes by the tripod's ratios between "512, 32" and "32, never", rounded up. That gives 1.35 R P for a keyframe, 6.2 P for a refresh
frame, and 2.45, 1.0 and 0.52 P for the layers. It does that only for `still`. The base is unchanged, in both.

| Turns in time | Before | This alone | With the feed's prefetching of keyframes, and its new forecast |
|---|---|---|---|
| `swing`, still | 94.3% | 94.7% | 98.8% |
| `snap`, still | 39% | 83% | 99.6% |
| Phones on a fixed camera of 15 frames/s | 45% | 54% | 69% |

The first two figures of the middle column are of a first model, with a dearer layer 0. With it, keyframes that live 256 frames gave `snap` 72%, and 128 frames 37%. So the gain is
in the keyframe's life, and the refresh frames only make that life possible.

### What had to follow

- **WebKitGTK failed at the first long chain.** It takes long-term references, but no large gap in `frame_num`. The encoder now rewrites its headers to count in four bits
  (`codec/frame_numbers.rs`), and refreshes at frames 36, 68 and so on, which then all have the number of frame 4. Chains are exact in Chromium, Firefox and WebKitGTK,
  with their software decoders. No hardware decoder was tried.
- **A decoder that skips to a refresh frame** cannot tell how much it has missed, and OpenH264's failed. The player and the export decode the keyframe again first.
- **Trunks drop what is stale,** and never sent it again. A dropped keyframe now goes before its next refresh frame.
- **Caches** drop the frames between a keyframe and its last refresh frame.
- **A recording's new home needs every frame back to the oldest keyframe,** which is now 17 s. It is mostly the holder of the third replica, which has them: with eight
  relays of 400 Mbit/s, saving paused for 0.6 s, and before for 0.3 to 0.7. With `record = "fit"` on an uplink that swings between 8 and 90 Mbit/s and two failures,
  98.5 to 100% of frames were saved within 1 s, against 99.3 to 99.6%. Asking only for the frames that hold keyframes would end this, and was not built. A frame that a
  camera loses for good now also costs up to 18 s of its recording, and not 4.

## Short chains on moving footage: lost

Three tiles of the 8K hall:

| Encoder | Keyframe, refresh frame every | Refresh | Mean frame | Cold |
|---|---|---|---|---|
| OpenH264, keyframes of 180 | 64, never | | 23.1 | 550 |
| | 32, never | | 25.3 | 361 |
| | 24, never | | 26.6 | 312 |
| | 16, never | | 29.6 | 265 |
| | 8, never | | 37.4 | 213 |
| | 32, 4: every chain has two to four units | 111 | 38.2 | 283 |
| | 32, 16 | 118 | 28.2 | 327 |
| | 64, 32 | 121 | 24.5 | 423 |
| libaom, keyframes of 190 | 32, never | | 31.6 | 411 |
| | 32, 4 | 108 | 41.3 | 298 |
| | 32, 16 | 115 | 33.6 | 354 |

On a walk a refresh frame is two thirds of a keyframe. In H.264, plain keyframes at a shorter interval are as good or better in both columns, and chains of a few units cost about 2 dB.
They cost 1.3 dB in AV1, and 1.8 dB even on the tripod. No such structure was kept.

## Entry tracks for a tour: not built

An entry track begins with a keyframe every 8 frames, and lasts until the main track's next. It was only emulated in the simulator, by making the ancestors that it replaces
free. That flatters it, since a viewer that holds the main keyframe got them free too.

| Turns in time | `swing` | `mobile` | `snap` | A storm's own |
|---|---|---|---|---|
| Without | 98.0% | 93.8% | 98.3% | 88.2% |
| At the low and middle levels | 98.4% | 95.7% | 98.6% | 91.8% |
| At all levels | 98.4% | 95.9% | 99.8% | 94.3% |

By the table above, a level with entry tracks takes 2.75 times the uplink and 2.5 times the encoding. That is about 180 Mbit/s for two levels and 290 for three, and the 8K
encoder already misses real time. It would suit an ingest in a data centre, and is the only design here that helps storms.

## The interval on moving footage

**At 15 frames/s** the synthetic source put keyframes closer together, which raised each level a fifth above its nominal rate. It now keeps the frames of 30 frames/s, as the real
encoder always did. That alone took `swing` from 86.4 to 90.2%. `snap` at that rate fell from 27 to 22%, and no interval that we tried brought it above 28%.

**The real encoder's chains were three times as long as the synthetic ones,** which nothing had shown, since real footage is judged against a rival that the low level often equals.
Judged by levels, on the whole 8K hall with the links of `swing` and `snap`, before prefetching:

| A chain ends | Viewport PSNR in `picture.toml` | Real heads | Snap turns |
|---|---|---|---|
| At 4 keyframes' bytes (as before) | 34.31 | 58% | 24% |
| At 2 | 34.06 | 71% | 59% |
| At 1, about as in the synthetic source | 33.53 | 81% | 90% |
| At 2, with layer 0 a step coarser | 33.89 | 72% | 65% |
| By the square root of the keyframe over the chain's growth, with that step | 33.89 | 74% | 77% |
| The same, with keyframes two steps finer | 33.93 | 72% | 59% |

We allowed 0.2 dB. On another seed and with prefetching, 2.3 keyframes' bytes cost exactly that, and took real heads from 57 to 68% and snap turns from 40 to 72%.
The default became 2.5, to be within the allowance. `--set encoder.chain_keyframes=1` buys the rest for 0.6 dB more.

The two changes of quantiser had each saved 1 to 2% of the bytes of three tiles, and lost on the whole sphere. OpenH264's higher complexity modes gained nothing at equal bytes.

## On the whole sphere

Refresh frames on moving tiles were then built into the encoder, in commit 1c483c6f, and removed in the next. The 8K hall was encoded at the ladder's bitrates, and watched in `sim` on two fresh seeds.
Turns are judged by level, with the links of `swing` and `snap`.

| Structure | Viewport PSNR | Recorded heads | Snap turns |
|---|---|---|---|
| Chains end at 2.5 keyframes' bytes, with the planner of d9e95959 | 34.06 | 69.5% | 75.7% |
| The same, with [the present planner](turns-by-votes.md) | 34.29 | 71.2% | 89.0% |
| **At 1.75: chosen** | 34.15 | 75.3% | 96.9% |
| A keyframe every 32 frames, and a refresh frame every 16 | 33.52 | 82.3% | 99.9% |
| A refresh frame every 4: every chain has two to four units | 32.12 | 84.8% | 100% |
| At 2.5, with 8x4 tiles in place of 6, 12 and 6 | | 85.4% | |

**No structure with short chains came near 0.2 dB.** The planner's 0.2 dB paid for shorter plain chains. It came from giving the focus the middle level at 6 Mbit/s, which costs 0.1 dB at the 5th percentile.

**We had blamed the chains for all of the gap to the synthetic source, and about half of it is the grid.** The focus touches only three of the default tiles, so by level the top is owed from 8.3 Mbit/s
and the middle from 3. Tiles on the horizon take more than their share of a level, so on such links they leave nothing for any chain. Before these changes, 3% of turns were late from 16 Mbit/s up, and over half at 8 to 12.
A real camera's viewers are not planned for by level. Judged against the H.264 rival, 97.7% of turns on the hall at 2K were in time, and 97.9% before.

**Entry tracks were again not built.** Making them only for wanted tiles cannot help those who are late in a storm: the first to turn are also the first to show what is wanted.
For all tiles they do not fit the uplink of any scenario.
