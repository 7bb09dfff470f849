# Where a turn's time goes

**Problem.** On real pictures, 4 to 18% of turns were late, and 30% in storms. We knew the judge's causes, but not the stages. Flicker, `stall` on thin LTE and `park`'s 5th percentile were also worse than in fd232922.

**Method.** Commit a3c3fabf makes the simulator print each packet and each turn, and has `scripts/turn_time.py` to read that. Commit bfc0b72d removes both. The runs are of 38d69a0d, with 60 viewers, on seed 102 (storms: 101 to 104).
For each turn we follow the way into the tile of the focus that was last to reach its level. Times count from the start of the turn's clock, when the head has slowed. Turns whose tiles had all been held for a second are left out of the stages: a fifth on `swing`.

## The stages

Cells are means in ms, and each column adds up to when that tile was shown. The queue, the sending and the playout are measured. The two crossings are half the true RTT and the mean jitter, and upstream also has half the time between two reports.

| Stage | Hall, `swing`: in time | Slowest 1% | Hall, `snap`: in time | Hall, storms: in time | Entered late | `park`, `mobile`: in time | Late after a fall |
|---|---|---|---|---|---|---|---|
| Turns | 952 | 11 | 785 | 464 | 106 | 860 | 114 |
| The gaze goes upstream | 31 | 33 | 24 | 31 | 30 | 31 | 32 |
| Plan: from then until the first byte is sent | -622 | 439 | -270 | -278 | 31 | -657 | 85 |
| The link's queue | 11 | 11 | 10 | 11 | 12 | 16 | 21 |
| Sending, from the first byte to the last | 133 | 164 | 163 | 141 | 96 | 207 | 283 |
| Downstream | 23 | 25 | 16 | 22 | 22 | 23 | 23 |
| Repair | 4 | 1 | 3 | 3 | 3 | 1 | 1 |
| Playout: whole, and waiting for its frame's time | 85 | 70 | 40 | 43 | 76 | 65 | 45 |
| **Shown at** | **-335** | **743** | **-14** | **-26** | **269** | **-315** | **489** |
| **The least without a forecast** | 127 | 171 | 143 | 181 | 262 | 133 | 215 |
| Turns for which that is over 150 ms | 20% | 50% | 42% | 66% | 100% | 27% | 63% |
| Of the sending: this tile's chain | 62 | 64 | 56 | 62 | 65 | 72 | 81 |
| The rest of the focus | 20 | 32 | 19 | 19 | 11 | 37 | 48 |
| Other tiles | 37 | 57 | 75 | 46 | 14 | 57 | 94 |
| The base and headers | 10 | 16 | 11 | 10 | 7 | 29 | 41 |
| An idle link | 4 | -5 | 3 | 4 | 0 | 11 | 18 |

- **The least** is that of a relay that has no forecast, but a link with nothing else on it: a report's wait, one RTT, the cheapest chains that meet the bar at 150 ms, and half a frame.
  Those chains are found by trying every level of the focus's five largest tiles, less what the viewer held 300 ms before the clock started. They come to 89 kB on `swing`, and 297 kB in the storms' late entries.
- **A negative plan** is the forecast's lead. A positive one is not computing, which takes [tens of microseconds](courses.md#together): it is the wait behind other tiles' chains, or for a plan that wants this level at all.
- **Fetching from a parent is no stage.** Tracks are pushed to the edge, and the frame that a turn enters was on average 140 to 220 ms old when it was sent.
- **Decoding is not simulated.** Chromium's rows below include it.
- The link's time is reckoned at each packet's sending, so a change of rate can make the idle time negative.

**The typical turn takes no time,** since its tiles were on the screen a third of a second before the head slowed. The median is 0 ms, and 75 in storms. The 99th percentile is 610 ms on `swing`, 290 on `snap`, 630 in storms and 1,720 on `park`'s `mobile`.
While a way in is under way, the link is idle for 0 to 6% of the time. Queues and repairs hardly count.

## Why the late ones were late

| % of all turns | Hall, `swing` | `snap` | Storms | `park`, `mobile` | The same, afterwards |
|---|---|---|---|---|---|
| The link had just fallen by 30% or more | 2.1 | 0 | 3.4 | 9.7 | 6.4 |
| Sharp, but not for 300 ms: the view or the picture moved on | 1.4 | 1.8 | 10.5 | 3.7 | 2.6 |
| Entered late | 0.3 | 1.9 | 15.2 | 1.8 | 0.7 |
| Sharp, and then a tile fell | 0.2 | 0.5 | 1.3 | 1.4 | 0.6 |
| The plan stayed too low | 0.2 | 0 | 0 | 1.4 | 0.5 |
| No level is good enough | 0.1 | 0 | 0.1 | 0.1 | 0 |
| **All** | 4.2 | 4.3 | 30.6 | 18.0 | 10.8 |

The last column is the build with the probes, with the changes below imitated by parameters.

**Outside storms the largest cause is a fall of the link.** Flicker has the same cause. On `swing`, 57% of it is the base showing after the link has halved, and a quarter is levels that fall with no fall of the link.
**In storms it is the bytes.** Every turn that was entered late needed over 150 ms of its link alone, and the link was full. On average their last tile was shown 7 ms after the limit that holds without a forecast, and only a forecast brings the others in time.

## What was changed

1. **The low level's references are quantised less finely** (`encoder.low_inherited_share`). On `park`, four neighbouring tiles of that level took 253 kbit/s of a link of 375, with keyframes of up to 6.4 kB. After a fall there was nothing that fitted.
2. **A narrow take keeps more of its playout delay.** The viewer took a packet's time off it, on a link of six times the base. That suits the synthetic base, but a real one is under a third as large. The link is now at least 9.5% of the top level.
3. **A link that has lately fallen carries the low level's chains** in its idle time, unless a budget or a short relay pays for that.
4. **Falls and rises cost more,** rises most of all just after a fall, and a link that keeps falling is trusted after 1.5 s, not 0.7.

### Each by itself

These are tuning seeds 101 to 104, one or two for each row. A point of turns and a sixth of the flicker are noise. Compare only within a table.

| `park`, `mobile`, by the encoder | In time, % | PSNR | 5th percentile | Otherwise |
|---|---|---|---|---|
| Before | 80.4 | 33.02 | 26.43 | |
| No quantisers by view | 79.2 | 33.02 | 26.10 | |
| A low level of 3.6 Mbit/s at 8K, not 5 | 78.1 | 32.89 | 28.35 | |
| 0.6 steps for each doubling of heirs, at all levels | 88.4 | 33.08 | 28.58 | `swing` and `snap` gain 2.5 to 4 points and lose 0.13 to 0.2 dB. The recording loses 0.3 dB |

| The same with a draft of changes 2 to 4 | In time, % | PSNR | 5th percentile | `cliff`'s turns and 5th percentile |
|---|---|---|---|---|
| The encoder as before | 83.0 | 33.10 | 27.20 | 91.0, 26.83 |
| Heavy tiles of the low level are made coarser | 84.8 | 33.08 | 27.88 | |
| The low level has 0.4 of the 1.3 steps | 88.8 | 33.14 | 28.88 | 86.8, 26.49 |
| That, with an eighth more bitrate | 87.9 | 33.11 | 28.44 | 86.8, 26.45 |
| **It has 0.65 of them** | 88.6 | 33.13 | 28.84 | 90.8, 26.73 |

The low level by itself, which is all that a thin uplink sends and records, loses 0.15 to 0.5 dB. The other levels are unchanged.

| `lean`, `mobile` | In time, % | PSNR | 5th percentile | Flicker |
|---|---|---|---|---|
| Before | 92.4 | 29.65 | 23.53 | 13.9 |
| The plan's margin is 60 ms, not 25 | 92.3 | 29.55 | 23.56 | 12.1 |
| The longer delay of dc02635d, which the next rows also have | 93.5 | 29.74 | 24.27 | 8.9 |
| Trust after 1.5 s | 93.8 | 29.65 | 24.46 | 7.8 |
| A packet more of margin; a longer lead for the base; a price for leaving the base | 92.8 to 93.9 | 29.7 | 24.1 to 24.2 | 9.4 to 9.8 |
| The plan leaves 24 kbit/s for headers | 93.5 | 29.66 | 24.45 | 8.4 |
| The viewer waits up to 16 ms for a late tile of the focus | 93.5 | 29.75 | 24.21 | 7.7 |
| Up to 31 ms | 94.1 | 29.77 | 24.50 | 7.3, and `stall` fails with 338 ms |

The wait is commit 4270b2fe, and the next one removes it. Two fifths of that flicker is of tiles that come within 33 ms, but the longer delay had already taken most of those.
Change 2 gives about two thirds of dc02635d's extra delay. Imitated on top of the others, it took the flicker on `mobile` from 9.0 to 7.5 on `park` and from 9.4 to 8.0 on the tripod, where `stall` fails without it.

| Hall, `swing` | In time, % | PSNR | Mbit/s | Flicker |
|---|---|---|---|---|
| Before | 96.6 | 37.65 | 11.78 | 2.5 |
| The low level's chains | 97.3 | 37.71 | 12.06 | 2.1 |
| Rises cost 1.5, and 6 after a fall | 96.7 | 37.60 | 11.77 | 1.8 |
| `prices.risk=30` | 96.6 | 37.53 | 11.62 | 2.1 |
| A fill of 85%; earlier `deep_s`; longer trust; a wider margin; shorter bursts | 95.9 to 96.9 | 37.35 to 37.62 | 11.3 to 11.8 | 2.2 to 2.5 |
| The chains, with rises of 3 and 12, falls of 8, and risks of 20 and 120 | 96.3 | 37.33 | 11.59 | 1.2 |

So fd232922's flicker of 1.3 can be had, for about 0.35 dB. The chosen prices go over half of the way, for 0.15 dB.

**Wrong guesses.** I expected the plan's margin to be too short for a thin link's bursts, and more of it gave almost nothing. I also blamed the quantisers by view for `park`, and without them it was worse.

### Together, on fresh seeds

Each cell has 38d69a0d and then 8e93cf45, on seeds 901 and 902. The second also has the changes of congestion control up to 9e114f6a.

| | In time, % | PSNR | 5th percentile | Mbit/s | Flicker | Fails |
|---|---|---|---|---|---|---|
| Hall, `swing` | 96.7, 96.5 | 37.56, 37.41 | 30.49, 30.30 | 11.50, 11.52 | 2.6, 1.6 | |
| Hall, `mobile` | 97.7, 97.1 | 33.34, 32.63 | 28.96, 28.88 | 6.18, 5.26 | 4.9, 2.2 | |
| `cliff`, `swing` | 89.8, 88.4 | 36.33, 36.18 | 28.23, 27.97 | 1.94, 1.95 | 3.2, 2.6 | |
| `park`, `mobile` | 81.9, 87.7 | 33.28, 33.18 | 26.80, 28.96 | 0.72, 0.66 | 11.6, 5.7 | `stall`, none |
| Tripod, `mobile` | 82.3, 83.2 | 46.14, 45.98 | 38.99, 39.49 | 0.72, 0.68 | 11.3, 5.7 | `stall`, none |

**This bought steadiness, and more turns only where the low level did not fit.** Every row lost some PSNR, and the hall's gain on `swing` is now under the aim of 5.5 dB. A narrow take's picture is about 20 ms older.
The hall's `mobile` lost 0.7 dB, for 15% fewer bytes. The prices for links that keep falling were tuned on narrow clips alone, and should be milder where packets take little time. That was seen only in these runs, and was not tried.

## Why dc02635d froze a viewer

It tipped seed 151 of `viewers_do_not_freeze_before_a_slow_relay_is_left` again, and this time we read the run. The viewer moves at 5.43 s, and the slow relay that it leaves has put 186 ms of queue into its link of 683 kbit/s.
The new feed's estimate then falls to 400 kbit/s and stays there, so it seems to take that queue for a fall. With one lost packet, a keyframe of 24 kB takes 700 ms, and the picture stands for 551.

So the fault is in congestion control, like [the second of these](bugs/five-thin-margins.md#a-queue-that-the-last-relay-had-left), and a few ms of playout delay only moved the run onto it. **It is not mended.**
dc02635d stays out. Change 2 leaves the synthetic source as it was, so it does not meet this run. The overload trial that dc02635d had also tipped was not run again.

## Real processes and Chromium

These ran on six cores of a machine with a load of about 150, in a build for tests. `panorelay bench` played `swing` to 60 viewers on seed 901, and neither run was void.

| | In time, % | Gain, dB | Flicker | Stall, ms a minute |
|---|---|---|---|---|
| Hall: `bench`, and `sim` | 95.7, 96.4 | +5.22, +5.28 | 1.9, 1.8 | 7, 4 |
| `lean` | 94.0, 95.4 | +4.31, +4.36 | 3.0, 2.5 | 40, 35 |

`scripts/browsers.py` played `lean` to four viewers for 100 s. Cells are turns in time, and the stall in ms a minute. Void runs, whose driver was 5.1 to 6.2 ms late, are in italics.

| Seed | Turns | Native | Chromium by WebTransport | By WebSocket | By WebSocket again |
|---|---|---|---|---|---|
| 911 | 137 | 95.6%, 20 | 95.6%, 146 | *90.5%, 425* | 91.2%, 339 |
| 912 | 208 | *98.1%, 30* | *94.2%, 862* | *92.3%, 623* | *88.9%, 1,105* |
| 913 | 147 | *98.0%, 34* | *90.5%, 588* | *97.3%, 609* | |

The one valid seed has Chromium level with the native viewer by UDP, and 4.4 points below it by TCP. With 137 turns, that does not settle an aim of two points. It needs a quiet machine.

**A pushed camera** was only seen to work. ffmpeg pushed `lean` by RTMP to `panorelay serve --keep-size`, and `panorelay watch` turned its head on loopback: 584 of 595 frames were sharp by its own count.
The judge scores only prepared clips, which the same encoder makes with the same defaults, so no pushed camera's turns have been timed against a rival.

## What stands in the way

- **Storms.** A late entry needs 297 kB, which is 262 ms without a forecast, and the link is never idle. [The true gaze gave 87%](courses.md#what-bounds-a-storm). More needs cheaper ways into a tile, and both kinds that were tried cost PSNR: [shorter chains](quantisers-by-view.md) and flatter references.
- **Deep falls.** What is under way when a link falls to a third takes three times as long, which is about all of the playout delay. That delay is at its limit, and the age of a picture at 278 ms of the 300 allowed.
- **Thin margins over the bar.** A third of the late turns on the hall's `swing` and in storms were sharp and did not stay so. The relay does not know the rival, and was not tuned to it.
- **The tripod's `storm` guard** fails on one seed of two, with a peak of 1.56 times the mean egress. It failed in fd232922 too. A still picture leaves links idle, so holding the peak down would only make those turns late.
- **Flicker on `swing`** is still above fd232922's on six clips of eight, by up to 40%. `cliff`'s 5th percentile is about 0.3 dB below it on `swing` and in storms, and `yard`'s up to 0.1 on `mobile`, on other seeds.

## Every row

This is `scripts/real_turns.py` on a build of 8e93cf45's planner, encoder and viewer, on seeds 901 and 902. [The rows of fd232922](sharp-together.md#before) are on other seeds.

| Clip | Scenario | Decoders | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Gain, dB | Mbit/s | On screen, % | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| hall | swing | 16 | 96.5 (96.4) | 98.7 | 37.41 | 30.30 | +5.37 | 11.52 | 46 | 20 | 1.6 |  |
| hall | mobile | 16 | 97.1 (96.5) | 98.8 | 32.63 | 28.88 | +3.47 | 5.26 | 42 | 21 | 2.2 |  |
| hall | snap | 16 | 95.4 (95.0) | 98.4 | 40.69 | 35.80 | +5.26 | 19.69 | 38 | 29 | 0.1 |  |
| hall | storm | 16 | 70.7 (69.9) | 93.7 | 36.62 | 29.72 | +4.74 | 11.77 | 43 | 24 | 1.9 |  |
| hall | swing | 8 | 96.3 (96.2) | 98.4 | 37.19 | 30.13 | +5.15 | 11.49 | 46 | 20 | 1.7 |  |
| hall | mobile | 8 | 96.7 (96.1) | 98.2 | 32.55 | 28.71 | +3.40 | 5.27 | 43 | 21 | 2.4 |  |
| hall | snap | 8 | 95.5 (95.5) | 98.6 | 40.29 | 34.90 | +4.87 | 19.69 | 38 | 30 | 0.1 |  |
| hall | storm | 8 | 71.3 (70.9) | 93.1 | 36.15 | 29.31 | +4.26 | 11.76 | 43 | 25 | 1.9 |  |
| tripod | swing | 16 | 94.0 (93.9) | 96.4 | 49.46 | 42.73 | +5.64 | 1.24 | 39 | 24 | 2.6 |  |
| tripod | mobile | 16 | 83.2 (82.1) | 90.7 | 45.98 | 39.49 | +4.78 | 0.68 | 35 | 26 | 5.7 |  |
| tripod | snap | 16 | 99.8 (99.8) | 99.8 | 51.35 | 48.75 | +4.80 | 1.96 | 30 | 34 | 0.0 |  |
| tripod | storm | 16 | 93.4 (92.9) | 93.9 | 49.12 | 42.12 | +5.04 | 1.28 | 35 | 28 | 2.2 | storm |
| tripod | swing | 8 | 93.4 (92.8) | 95.9 | 49.11 | 41.83 | +5.29 | 1.24 | 39 | 25 | 2.8 |  |
| tripod | mobile | 8 | 82.8 (81.7) | 90.3 | 45.79 | 39.25 | +4.59 | 0.68 | 35 | 26 | 6.2 |  |
| tripod | snap | 8 | 99.8 (99.6) | 99.9 | 50.75 | 45.67 | +4.21 | 1.95 | 30 | 35 | 0.0 |  |
| tripod | storm | 8 | 90.6 (89.9) | 92.0 | 48.71 | 41.52 | +4.63 | 1.28 | 35 | 29 | 2.6 | storm |
| lean | swing | 16 | 95.7 (95.4) | 98.5 | 33.17 | 26.59 | +4.41 | 1.36 | 44 | 21 | 2.4 |  |
| lean | mobile | 16 | 94.1 (93.8) | 97.7 | 29.39 | 24.70 | +3.03 | 0.68 | 43 | 20 | 5.4 |  |
| lean | snap | 16 | 98.3 (98.2) | 99.6 | 35.80 | 32.50 | +4.11 | 2.34 | 34 | 33 | 0.0 |  |
| lean | storm | 16 | 69.6 (67.2) | 85.1 | 33.04 | 25.81 | +4.04 | 1.39 | 40 | 27 | 2.5 |  |
| lean | swing | 8 | 95.2 (94.5) | 98.0 | 33.02 | 26.40 | +4.26 | 1.35 | 44 | 21 | 2.6 |  |
| lean | mobile | 8 | 94.5 (94.0) | 97.7 | 29.36 | 24.63 | +3.00 | 0.69 | 43 | 21 | 6.0 |  |
| lean | snap | 8 | 98.8 (98.6) | 99.7 | 35.54 | 31.90 | +3.85 | 2.34 | 34 | 34 | 0.0 |  |
| lean | storm | 8 | 71.8 (70.5) | 84.5 | 32.78 | 25.64 | +3.78 | 1.39 | 41 | 27 | 2.7 |  |
| cliff | swing | 16 | 88.4 (88.0) | 98.4 | 36.18 | 27.97 | +3.62 | 1.95 | 45 | 21 | 2.6 |  |
| cliff | mobile | 16 | 90.9 (90.2) | 97.6 | 33.75 | 26.54 | +2.80 | 0.99 | 43 | 21 | 3.6 |  |
| cliff | snap | 16 | 87.5 (85.7) | 98.2 | 38.11 | 30.69 | +3.42 | 3.38 | 34 | 34 | 0.1 |  |
| cliff | storm | 16 | 76.8 (75.4) | 91.2 | 37.18 | 28.68 | +3.73 | 2.03 | 38 | 29 | 2.0 |  |
| cliff | swing | 8 | 88.4 (87.8) | 97.9 | 36.15 | 27.98 | +3.58 | 1.95 | 45 | 22 | 2.6 |  |
| cliff | mobile | 8 | 90.6 (89.4) | 97.2 | 33.72 | 26.50 | +2.77 | 0.99 | 43 | 21 | 3.6 |  |
| cliff | snap | 8 | 87.4 (86.7) | 98.0 | 38.04 | 30.59 | +3.35 | 3.38 | 34 | 34 | 0.1 |  |
| cliff | storm | 8 | 77.6 (77.1) | 93.9 | 37.16 | 28.67 | +3.71 | 2.03 | 38 | 29 | 1.9 |  |
| steep | swing | 16 | 97.6 (97.2) | 99.2 | 34.68 | 27.57 | +5.01 | 3.93 | 44 | 21 | 1.6 |  |
| steep | mobile | 16 | 97.7 (97.7) | 99.5 | 30.45 | 25.99 | +3.32 | 1.86 | 42 | 21 | 2.7 |  |
| steep | snap | 16 | 99.2 (99.0) | 99.7 | 37.44 | 33.55 | +4.64 | 6.75 | 34 | 34 | 0.0 |  |
| steep | storm | 16 | 77.4 (77.0) | 89.5 | 34.54 | 27.05 | +4.56 | 4.03 | 40 | 27 | 1.6 |  |
| steep | swing | 8 | 97.3 (96.9) | 98.8 | 34.52 | 27.46 | +4.85 | 3.93 | 44 | 21 | 1.4 |  |
| steep | mobile | 8 | 97.5 (97.5) | 99.0 | 30.40 | 25.89 | +3.27 | 1.87 | 43 | 21 | 2.3 |  |
| steep | snap | 8 | 99.4 (99.4) | 99.8 | 37.16 | 32.99 | +4.35 | 6.75 | 34 | 34 | 0.0 |  |
| steep | storm | 8 | 77.1 (75.4) | 86.7 | 34.22 | 26.76 | +4.25 | 4.03 | 40 | 28 | 1.6 |  |
| park | swing | 16 | 90.5 (90.5) | 97.4 | 36.04 | 30.54 | +3.56 | 1.31 | 48 | 19 | 2.5 |  |
| park | mobile | 16 | 87.7 (86.7) | 95.5 | 33.18 | 28.96 | +2.65 | 0.66 | 45 | 19 | 5.7 |  |
| park | snap | 16 | 87.5 (86.1) | 99.0 | 37.92 | 34.43 | +3.22 | 2.23 | 39 | 29 | 0.1 |  |
| park | storm | 16 | 77.4 (77.0) | 90.6 | 35.62 | 30.14 | +3.26 | 1.36 | 44 | 24 | 2.7 |  |
| park | swing | 8 | 91.0 (90.5) | 97.3 | 36.00 | 30.50 | +3.52 | 1.31 | 48 | 19 | 3.0 |  |
| park | mobile | 8 | 86.9 (86.3) | 95.2 | 33.18 | 29.00 | +2.66 | 0.66 | 45 | 19 | 5.5 |  |
| park | snap | 8 | 88.4 (88.1) | 98.8 | 37.86 | 34.37 | +3.16 | 2.23 | 39 | 29 | 0.1 |  |
| park | storm | 8 | 76.0 (72.7) | 91.4 | 35.60 | 30.14 | +3.24 | 1.36 | 44 | 25 | 2.9 |  |
| room | swing | 16 | 94.7 (94.4) | 98.3 | 40.46 | 34.55 | +4.14 | 1.30 | 47 | 20 | 2.5 |  |
| room | mobile | 16 | 94.6 (94.4) | 97.5 | 37.12 | 32.95 | +2.92 | 0.66 | 45 | 20 | 5.4 |  |
| room | snap | 16 | 99.6 (99.4) | 99.9 | 42.59 | 40.08 | +4.22 | 2.12 | 39 | 30 | 0.0 |  |
| room | storm | 16 | 81.2 (80.9) | 95.9 | 40.33 | 34.48 | +3.86 | 1.33 | 43 | 25 | 2.7 |  |
| room | swing | 8 | 94.9 (94.9) | 98.2 | 40.33 | 34.45 | +4.02 | 1.30 | 47 | 20 | 2.3 |  |
| room | mobile | 8 | 94.2 (94.0) | 97.3 | 37.09 | 32.89 | +2.89 | 0.66 | 46 | 20 | 5.5 |  |
| room | snap | 8 | 99.6 (99.5) | 99.9 | 42.40 | 39.46 | +4.03 | 2.12 | 39 | 30 | 0.0 |  |
| room | storm | 8 | 84.5 (83.2) | 97.2 | 39.99 | 34.30 | +3.52 | 1.32 | 44 | 25 | 2.4 |  |
| yard | swing | 16 | 93.7 (93.6) | 98.8 | 40.66 | 35.30 | +4.12 | 2.00 | 51 | 17 | 2.0 |  |
| yard | mobile | 16 | 92.7 (92.6) | 98.9 | 37.59 | 33.94 | +2.89 | 0.98 | 49 | 17 | 3.4 |  |
| yard | snap | 16 | 98.3 (97.9) | 99.8 | 42.47 | 39.88 | +4.03 | 3.29 | 42 | 27 | 0.0 |  |
| yard | storm | 16 | 56.1 (55.7) | 93.1 | 40.22 | 34.87 | +3.83 | 2.06 | 47 | 22 | 2.0 |  |
| yard | swing | 8 | 93.1 (92.7) | 98.5 | 40.63 | 35.20 | +4.09 | 2.00 | 51 | 17 | 2.0 |  |
| yard | mobile | 8 | 92.7 (92.5) | 98.7 | 37.58 | 33.91 | +2.88 | 0.98 | 49 | 18 | 3.6 |  |
| yard | snap | 8 | 98.3 (98.2) | 99.8 | 42.43 | 39.76 | +3.99 | 3.29 | 42 | 27 | 0.1 |  |
| yard | storm | 8 | 56.4 (56.3) | 91.1 | 40.14 | 34.87 | +3.75 | 2.06 | 47 | 23 | 2.2 |  |
