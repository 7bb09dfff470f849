# Where a turn's time goes

This is of 3afb6301, which has [one cadence of keyframes for a level](one-cadence-for-a-level.md) and [new prices](prices-for-turns.md). [The former tables](#before-the-table-of-release-05) are below.

| Aim, on seeds 2001 to 2003 | a322ce73 | Now | Aim | |
|---|---|---|---|---|
| The hall, ten random storms | 84.2% | 96.2% | 95% | Met, but one run of three fails the guard `storm` |
| `lean`, five random storms | 83.8% | 88.4% | 93% | Missed. The worst seed has 79.1% |
| The hall's `swing` | 96.8% | 98.2% | 98.5% | Missed |
| Its p99, in the middle run | 590 ms | 405 ms | 300 ms | Missed |

**Method.** The probes of commit a3c3fabf were applied to that build, with 60 viewers. Storms are those of `random`. They and `swing` are of seeds 2001 and 2002, and the others of 2001.
For each turn we follow the way into the tile of the focus that was last to reach its level. Times count from the start of the turn's clock. Turns whose tiles had all been held for a second are left out of the stages: a fifth on `swing`.

## The stages

Cells are means in ms. The rows mean what they [did before](#the-stages-in-05).

| Stage | Hall, `swing`: in time | Slowest 1% | Hall, `snap`: in time | Hall, storms: in time | Entered late | `lean`, storms: in time | Entered late | `park`, `mobile`: in time |
|---|---|---|---|---|---|---|---|---|
| Turns | 2165 | 22 | 800 | 490 | 9 | 459 | 30 | 1050 |
| The gaze goes upstream | 29 | 27 | 23 | 29 | 28 | 29 | 31 | 29 |
| Plan: from then until the first byte is sent | -553 | 177 | -224 | -250 | -37 | -232 | 74 | -615 |
| The link's queue | 10 | 11 | 11 | 11 | 14 | 10 | 12 | 13 |
| Sending, from the first byte to the last | 87 | 112 | 104 | 91 | 120 | 69 | 59 | 160 |
| Downstream | 20 | 18 | 15 | 20 | 20 | 20 | 22 | 20 |
| Repair | 3 | 2 | 4 | 4 | 0 | 1 | 0 | 1 |
| Playout: whole, and waiting for its frame's time | 83 | 60 | 35 | 43 | 33 | 45 | 95 | 76 |
| **Shown at** | **-319** | **406** | **-33** | **-52** | **178** | **-59** | **294** | **-316** |
| **The least without a forecast** | **115** | **146** | **123** | **152** | **251** | **136** | **258** | **114** |
| Turns for which that is over 150 ms | 11% | 50% | 12% | 51% | 100% | 34% | 100% | 16% |
| Its chains, kB | 79 | 58 | 178 | 128 | 127 | 13 | 42 | 5 |
| Of the sending: this tile's chain | 52 | 41 | 41 | 44 | 84 | 35 | 45 | 55 |
| The rest of the focus | 10 | 17 | 12 | 13 | 5 | 9 | 5 | 28 |
| Other tiles | 17 | 41 | 42 | 25 | 22 | 16 | 3 | 42 |
| The base and headers | 7 | 9 | 7 | 6 | 9 | 7 | 6 | 23 |
| An idle link | 1 | 5 | 1 | 2 | 0 | 2 | 0 | 13 |

The median turn takes no time in any of these. The 90th and 99th percentiles are 0 and 305 ms on `swing`, 40 and 160 on `snap`, 130 and 1,250 in the hall's storms, 295 and 1,720 in `lean`'s, and 135 and 1,490 on `park`'s `mobile`.
While a way in is under way, the link is idle for 0 to 8% of the time.

## Why the late ones were late

| % of all turns | Hall, `swing` | `snap` | Storms | `lean`, storms | `park`, `mobile` |
|---|---|---|---|---|---|
| The link had just fallen by 30% or more | 1.1 | 0 | 3.2 | 3.4 | 5.0 |
| Sharp, but not for 300 ms: the view or the picture moved on | 0.3 | 0.4 | 2.4 | 3.5 | 2.8 |
| Entered late | 0.1 | 0.4 | 1.7 | 5.6 | 0.6 |
| Sharp, and then a tile fell | 0.2 | 0.4 | 1.5 | 0 | 0.3 |
| The plan stayed too low | 0 | 0 | 0 | 2.0 | 0.3 |
| No level is good enough | 0 | 0 | 0 | 0 | 0.4 |
| **All** | 1.7 | 1.1 | 8.8 | 14.5 | 9.5 |

## What stands in the way

To find a storm's limit, every choice of levels for each turn's focus was tried on the true link, with no loss and nothing else on it but the base. Such a plan knows the rival and the link's future, and the turn's end from the given moment on.

| In time, % | Now | Known at the stop | From the first mover's middle | That, on three quarters of the link | From there, entering for one keyframe |
|---|---|---|---|---|---|
| Hall, `random`, seed 2001 | 92.2 | 93.1 | 93.9 | 93.5 | 94.3 |
| Seed 2002 | 89.7 | 92.1 | 96.6 | 94.9 | 96.6 |
| `lean`, seed 2001 | 93.1 | 89.8 | 93.5 | 91.8 | 93.9 |
| Seed 2002 | 79.1 | 83.9 | 95.2 | 89.7 | 96.6 |

- **Chains no longer bound a storm whose end is known early.** Entering for one keyframe would then add at most 1.4 points, where it added 12 to `lean`'s `storm` before.
- **`lean`'s aim needs a nearly perfect plan.** On its bad seed, 93% takes the turn's end from its middle on and nearly all of the link. With three quarters of the link, 90% is the most. Its late entries need 258 ms without a forecast, on a link that is never idle.
  Its fixed `storm` hardly moved, from 70 to 72%, and neither did `cliff`'s. That was not traced.
- **Falls of the link** are two thirds of the late turns on `swing`, and so set its p99. What is under way then takes most of the playout delay, which is at its limit.
- **`cliff` and `park` are near the bar at any level.** In one of `cliff`'s runs, free chains would have left 2.3% of the storms' turns late. Its p99 is a turn that never became sharp. [Denoising gained nothing](one-cadence-for-a-level.md#for-noisy-clips-denoising-lost).
- **The guard `storm`** fails in 17 of the 144 runs with storms, and failed in 23 before. The tripod has 11 of them, and the hall now has three where it had one. [Its cause](prices-for-turns.md#the-guards) is full links whose keyframes end together.

## What got worse

- **The 5th percentile is lower on some rows, which the allowed trade forbids.** It is down by 0.05 to 0.23 dB on four of `park`'s six scenarios, by up to 0.27 on three of the tripod's, and by 0.13 on `cliff`'s `snap`. Over all its rows it is 0.05 dB lower on `park`, and 0.05 to 0.36 higher on the other clips.
  With the former prices, the new encoder alone loses 0.02 to 0.1 dB on three of those rows of `park`, and 0.1 to 0.2 in the tripod's storms. On tuning seeds, `prices.unsteady_rise=1.5` gave `park` 0.05 to 0.15 dB back and the hall's `swing` a p99 of 295 ms, but left `lean`'s flicker at 2.3 against 2.2. It was found late, and is not the default.
- **The tripod's storms** lost 0.5 to 2.6 points, and its `mobile` fails `stall` in one run of six, as it did before.
- **The p99 of storms** is higher on several rows, above all on `park`. It rests on about three turns of a run.

Mean PSNR stays within the trade. At equal bytes, reckoned at 3 dB for a doubling, the worst row is 0.12 dB lower, on `park`, and the hall is 0.2 higher. Flicker is 14 to 29% lower on each clip.

## Every row

Each cell has a322ce73 with its own encoder, and then 3afb6301, as the mean of seeds 2001 to 2003. The p99 is that of the middle run, where 9999 is a turn that never became sharp. A failed guard has the number of its runs. No promise was broken.

| Clip | Scenario | Decoders | In time, % | The worst seed | p99, ms | At 0 dB, % | PSNR, dB | 5th percentile | Mbit/s | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|
| hall | swing | 16 | 96.8, 98.2 | 96.5, 97.8 | 590, 405 | 99.0, 99.1 | 37.53, 37.70 | 30.31, 30.45 | 11.65, 11.77 | 1.7, 1.4 |  |
| hall | mobile | 16 | 96.7, 98.1 | 95.4, 97.7 | 555, 300 | 98.4, 99.1 | 32.56, 32.77 | 28.86, 29.10 | 5.12, 5.28 | 2.0, 1.3 |  |
| hall | snap | 16 | 95.6, 98.7 | 95.5, 98.2 | 255, 160 | 98.0, 99.5 | 40.69, 41.03 | 35.75, 36.46 | 19.75, 19.71 | 0.1, 0.0 |  |
| hall | storm | 16 | 67.1, 92.0 | 64.2, 91.1 | 650, 855 | 91.3, 96.6 | 36.81, 36.99 | 29.80, 29.83 | 11.94, 11.92 | 1.6, 1.1 |  |
| hall | random | 16 | 84.9, 92.2 | 80.1, 89.7 | 515, 585 | 93.0, 95.3 | 36.54, 36.67 | 29.60, 29.73 | 12.01, 11.96 | 1.7, 1.3 |  |
| hall | dense | 16 | 84.2, 96.2 | 79.7, 94.0 | 620, 325 | 94.9, 98.0 | 36.73, 36.95 | 29.78, 30.06 | 12.17, 12.10 | 1.8, 1.4 | none, `storm` 1 |
| hall | swing | 8 | 96.9, 97.6 | 96.1, 97.2 | 700, 555 | 98.5, 98.2 | 37.27, 37.48 | 30.11, 30.34 | 11.63, 11.75 | 1.8, 1.5 |  |
| hall | mobile | 8 | 96.2, 97.5 | 95.1, 97.0 | 590, 455 | 97.7, 98.2 | 32.45, 32.70 | 28.71, 28.96 | 5.10, 5.29 | 2.1, 1.7 |  |
| hall | snap | 8 | 96.2, 99.2 | 95.9, 98.9 | 255, 150 | 98.5, 99.7 | 40.25, 40.63 | 34.74, 35.53 | 19.75, 19.71 | 0.1, 0.0 |  |
| hall | storm | 8 | 70.1, 91.7 | 68.7, 90.0 | 760, 415 | 91.0, 95.1 | 36.27, 36.50 | 29.35, 29.47 | 11.93, 11.90 | 1.7, 1.2 | `storm` 1, none |
| hall | random | 8 | 85.3, 92.7 | 82.2, 90.1 | 575, 555 | 92.9, 95.5 | 35.89, 36.11 | 29.32, 29.52 | 12.00, 11.94 | 1.8, 1.3 | none, `storm` 1 |
| hall | dense | 8 | 85.8, 96.5 | 83.7, 95.6 | 625, 310 | 94.6, 98.2 | 36.38, 36.66 | 29.60, 29.91 | 12.17, 12.11 | 1.8, 1.4 | none, `storm` 1 |
| lean | swing | 16 | 96.1, 97.6 | 95.7, 97.1 | 835, 555 | 99.0, 99.0 | 33.55, 33.60 | 26.76, 27.05 | 1.37, 1.37 | 2.3, 1.8 |  |
| lean | mobile | 16 | 94.2, 95.1 | 92.7, 94.4 | 755, 845 | 97.8, 96.7 | 29.63, 29.72 | 24.85, 25.10 | 0.67, 0.68 | 5.0, 4.8 |  |
| lean | snap | 16 | 98.1, 97.8 | 97.7, 97.4 | 255, 210 | 99.7, 99.8 | 35.73, 35.75 | 32.46, 32.58 | 2.34, 2.31 | 0.0, 0.0 |  |
| lean | storm | 16 | 70.4, 71.7 | 69.4, 70.6 | 9999, 9999 | 85.0, 86.8 | 33.30, 33.27 | 25.96, 26.20 | 1.41, 1.40 | 2.1, 1.5 |  |
| lean | random | 16 | 83.8, 88.4 | 79.8, 79.1 | 1400, 580 | 93.7, 95.7 | 32.84, 32.84 | 26.10, 26.34 | 1.43, 1.41 | 2.0, 1.6 |  |
| lean | dense | 16 | 86.4, 94.2 | 82.7, 93.1 | 825, 615 | 94.8, 97.2 | 32.99, 33.00 | 26.16, 26.43 | 1.45, 1.43 | 2.3, 1.9 |  |
| lean | swing | 8 | 95.6, 97.1 | 94.8, 96.7 | 1180, 765 | 98.0, 98.0 | 33.36, 33.41 | 26.48, 26.69 | 1.36, 1.36 | 2.4, 2.0 |  |
| lean | mobile | 8 | 94.0, 95.0 | 93.2, 93.6 | 930, 790 | 96.8, 96.3 | 29.56, 29.68 | 24.72, 24.94 | 0.67, 0.68 | 4.9, 4.8 |  |
| lean | snap | 8 | 98.8, 98.3 | 98.5, 97.9 | 190, 195 | 99.8, 99.9 | 35.44, 35.50 | 31.84, 32.08 | 2.34, 2.31 | 0.0, 0.0 |  |
| lean | storm | 8 | 70.3, 74.6 | 68.8, 74.2 | 9999, 9999 | 85.9, 89.0 | 32.99, 33.01 | 25.67, 25.91 | 1.41, 1.40 | 2.0, 1.7 |  |
| lean | random | 8 | 83.1, 88.6 | 77.7, 81.8 | 1370, 665 | 93.4, 96.1 | 32.33, 32.36 | 25.89, 26.15 | 1.43, 1.41 | 2.2, 1.7 |  |
| lean | dense | 8 | 86.2, 94.4 | 82.7, 93.0 | 730, 455 | 94.6, 97.1 | 32.73, 32.76 | 26.04, 26.23 | 1.45, 1.43 | 2.2, 1.9 |  |
| cliff | swing | 16 | 88.7, 91.9 | 87.8, 91.8 | 9999, 9999 | 98.3, 99.0 | 37.20, 37.19 | 28.32, 28.30 | 1.97, 1.96 | 1.9, 1.6 |  |
| cliff | mobile | 16 | 90.9, 92.6 | 90.5, 91.7 | 1600, 1290 | 97.5, 97.7 | 34.59, 34.63 | 26.74, 26.86 | 0.97, 0.98 | 3.2, 2.2 |  |
| cliff | snap | 16 | 87.2, 87.0 | 85.6, 86.0 | 9999, 9999 | 98.3, 98.5 | 38.13, 38.16 | 30.76, 30.63 | 3.38, 3.31 | 0.1, 0.0 |  |
| cliff | storm | 16 | 75.1, 76.6 | 74.1, 75.3 | 9999, 9999 | 91.8, 97.2 | 37.41, 37.43 | 28.93, 29.01 | 2.06, 2.03 | 1.6, 1.4 |  |
| cliff | random | 16 | 83.2, 89.6 | 79.8, 83.3 | 1680, 9999 | 97.5, 97.1 | 37.27, 37.26 | 28.64, 28.74 | 2.09, 2.04 | 2.1, 1.4 | `storm` 1, `storm` 1 |
| cliff | dense | 16 | 80.7, 86.9 | 76.2, 84.4 | 9999, 9999 | 94.6, 97.3 | 36.30, 36.32 | 27.83, 28.00 | 2.17, 2.12 | 2.1, 1.3 | `storm` 1, none |
| cliff | swing | 8 | 89.0, 91.6 | 88.4, 90.4 | 9999, 9999 | 98.3, 98.6 | 37.15, 37.14 | 28.25, 28.19 | 1.96, 1.96 | 2.1, 1.5 |  |
| cliff | mobile | 8 | 91.3, 91.8 | 90.9, 90.7 | 1610, 1490 | 97.7, 97.6 | 34.57, 34.62 | 26.73, 26.83 | 0.96, 0.98 | 3.6, 2.4 |  |
| cliff | snap | 8 | 87.4, 87.1 | 86.0, 86.5 | 9999, 9999 | 98.7, 98.7 | 38.07, 38.11 | 30.74, 30.63 | 3.38, 3.31 | 0.1, 0.0 |  |
| cliff | storm | 8 | 76.2, 76.8 | 74.1, 76.5 | 9999, 9999 | 91.6, 96.8 | 37.37, 37.41 | 28.84, 28.95 | 2.06, 2.03 | 1.8, 1.4 | none, `storm` 1 |
| cliff | random | 8 | 84.2, 89.2 | 81.0, 79.8 | 1190, 9999 | 97.6, 96.9 | 37.11, 37.09 | 28.60, 28.66 | 2.08, 2.04 | 2.3, 1.6 | `storm` 1, `storm` 1 |
| cliff | dense | 8 | 81.3, 87.5 | 76.2, 84.4 | 1220, 9999 | 94.6, 97.1 | 36.23, 36.25 | 27.81, 27.94 | 2.17, 2.12 | 2.2, 1.5 | `storm` 1, none |
| park | swing | 16 | 90.3, 93.7 | 89.6, 93.1 | 1360, 1200 | 97.8, 98.2 | 36.02, 35.91 | 30.51, 30.35 | 1.33, 1.33 | 2.6, 2.1 |  |
| park | mobile | 16 | 87.3, 89.9 | 86.4, 88.7 | 1680, 1690 | 94.7, 95.1 | 33.03, 33.00 | 28.87, 29.07 | 0.65, 0.65 | 5.6, 4.0 |  |
| park | snap | 16 | 87.8, 90.5 | 86.9, 90.2 | 660, 660 | 99.0, 99.7 | 38.00, 37.88 | 34.43, 34.38 | 2.23, 2.18 | 0.0, 0.0 |  |
| park | storm | 16 | 75.3, 87.9 | 72.6, 87.1 | 565, 1340 | 90.4, 95.7 | 35.69, 35.50 | 30.19, 29.96 | 1.38, 1.35 | 2.1, 1.6 |  |
| park | random | 16 | 73.2, 81.7 | 68.2, 81.0 | 1480, 9999 | 90.9, 93.8 | 35.33, 35.10 | 30.05, 29.88 | 1.40, 1.36 | 2.6, 1.8 |  |
| park | dense | 16 | 73.3, 84.5 | 71.5, 82.7 | 9999, 9999 | 91.4, 95.4 | 34.90, 34.71 | 29.66, 29.71 | 1.43, 1.39 | 2.7, 1.9 |  |
| park | swing | 8 | 90.2, 93.9 | 89.4, 92.9 | 1720, 1190 | 97.5, 98.3 | 35.96, 35.85 | 30.49, 30.37 | 1.33, 1.33 | 2.8, 2.2 |  |
| park | mobile | 8 | 86.8, 89.7 | 85.7, 89.4 | 9999, 1810 | 94.7, 95.0 | 33.01, 32.98 | 28.91, 29.08 | 0.65, 0.65 | 5.6, 4.2 |  |
| park | snap | 8 | 87.8, 91.2 | 86.7, 91.0 | 635, 610 | 98.8, 99.8 | 37.97, 37.87 | 34.43, 34.37 | 2.23, 2.19 | 0.1, 0.0 |  |
| park | storm | 8 | 75.9, 89.5 | 74.9, 88.2 | 440, 1850 | 90.1, 96.3 | 35.60, 35.44 | 30.15, 29.99 | 1.38, 1.35 | 2.2, 1.7 |  |
| park | random | 8 | 73.3, 83.7 | 69.8, 82.9 | 1480, 9999 | 90.4, 93.4 | 35.22, 35.00 | 30.03, 29.88 | 1.40, 1.36 | 2.7, 1.8 |  |
| park | dense | 8 | 73.4, 85.0 | 71.6, 81.8 | 9999, 9999 | 92.1, 94.9 | 34.87, 34.69 | 29.62, 29.70 | 1.43, 1.40 | 2.7, 1.9 |  |
| tripod | swing | 16 | 94.6, 95.4 | 93.7, 94.4 | 950, 1150 | 96.9, 97.6 | 49.66, 49.71 | 42.80, 42.76 | 1.23, 1.22 | 2.7, 2.0 |  |
| tripod | mobile | 16 | 85.0, 85.4 | 82.8, 84.3 | 9999, 9999 | 92.0, 92.3 | 46.03, 46.07 | 39.64, 39.88 | 0.66, 0.67 | 5.5, 5.1 | none, `stall` 1 |
| tripod | snap | 16 | 99.9, 99.8 | 99.7, 99.6 | 40, 50 | 99.9, 99.8 | 51.35, 51.31 | 48.84, 48.57 | 1.97, 1.89 | 0.0, 0.0 |  |
| tripod | storm | 16 | 89.3, 87.1 | 88.2, 85.3 | 9999, 1610 | 90.3, 88.0 | 49.29, 49.27 | 42.05, 42.27 | 1.28, 1.25 | 2.2, 1.5 | `storm` 3, `storm` 1 |
| tripod | random | 16 | 92.3, 91.0 | 91.4, 89.7 | 755, 950 | 94.5, 94.7 | 49.42, 49.41 | 42.62, 42.40 | 1.29, 1.26 | 2.1, 1.8 | `storm` 2, `storm` 1 |
| tripod | dense | 16 | 95.7, 95.1 | 93.7, 92.7 | 1120, 1780 | 97.6, 97.7 | 49.23, 49.15 | 42.50, 42.28 | 1.32, 1.29 | 2.3, 1.8 | `storm` 3, `storm` 3 |
| tripod | swing | 8 | 94.3, 95.2 | 93.7, 93.9 | 1330, 1470 | 96.5, 97.2 | 49.32, 49.38 | 42.00, 41.99 | 1.23, 1.22 | 2.6, 2.2 |  |
| tripod | mobile | 8 | 84.1, 85.2 | 82.4, 84.0 | 9999, 9999 | 91.1, 91.9 | 45.83, 45.89 | 39.27, 39.54 | 0.66, 0.66 | 5.6, 5.0 | `stall` 1, none |
| tripod | snap | 8 | 99.8, 99.8 | 99.7, 99.6 | 55, 45 | 99.8, 99.8 | 50.80, 50.79 | 45.87, 45.72 | 1.96, 1.88 | 0.0, 0.0 |  |
| tripod | storm | 8 | 90.6, 88.0 | 90.0, 87.6 | 9999, 1610 | 91.4, 89.6 | 48.90, 48.88 | 41.59, 41.71 | 1.28, 1.25 | 2.0, 1.8 | `storm` 3, `storm` 1 |
| tripod | random | 8 | 92.0, 91.5 | 89.8, 90.4 | 665, 935 | 95.8, 94.2 | 48.41, 48.41 | 39.72, 40.38 | 1.28, 1.26 | 2.1, 1.8 | `storm` 2, `storm` 2 |
| tripod | dense | 8 | 95.8, 95.1 | 93.0, 92.4 | 890, 1790 | 97.5, 97.3 | 48.72, 48.66 | 41.53, 41.53 | 1.32, 1.29 | 2.5, 1.8 | `storm` 3, `storm` 3 |
| steep | swing | 16 | 97.7, 98.5 | 97.4, 98.1 | 465, 330 | 99.2, 99.3 | 35.12, 35.29 | 27.80, 28.12 | 3.96, 3.94 | 1.4, 1.1 |  |
| steep | mobile | 16 | 97.2, 98.0 | 96.6, 97.6 | 575, 420 | 99.2, 99.0 | 30.69, 30.98 | 25.96, 26.35 | 1.82, 1.85 | 2.1, 1.5 |  |
| steep | snap | 16 | 99.0, 99.6 | 98.5, 99.5 | 145, 90 | 99.7, 99.9 | 37.40, 37.58 | 33.61, 33.95 | 6.77, 6.66 | 0.0, 0.0 |  |
| steep | storm | 16 | 74.0, 78.4 | 72.1, 76.3 | 9999, 9999 | 87.7, 96.4 | 34.80, 35.00 | 27.27, 27.57 | 4.09, 4.04 | 1.2, 0.8 |  |
| steep | random | 16 | 88.3, 95.3 | 80.8, 93.2 | 715, 550 | 96.2, 97.9 | 34.20, 34.42 | 26.88, 27.29 | 4.13, 4.08 | 1.4, 1.0 |  |
| steep | dense | 16 | 90.3, 98.2 | 88.1, 97.6 | 590, 250 | 96.8, 98.8 | 34.52, 34.76 | 27.12, 27.48 | 4.19, 4.13 | 1.6, 1.1 |  |
| steep | swing | 8 | 97.1, 98.2 | 96.4, 97.8 | 665, 420 | 98.4, 98.6 | 34.94, 35.11 | 27.54, 27.85 | 3.95, 3.93 | 1.4, 1.3 |  |
| steep | mobile | 8 | 96.9, 97.4 | 96.3, 96.3 | 710, 470 | 98.5, 98.2 | 30.62, 30.90 | 25.88, 26.23 | 1.81, 1.85 | 2.4, 1.8 |  |
| steep | snap | 8 | 99.0, 99.7 | 98.5, 99.6 | 155, 95 | 99.6, 99.8 | 37.07, 37.26 | 32.82, 33.30 | 6.77, 6.65 | 0.0, 0.0 |  |
| steep | storm | 8 | 75.6, 78.9 | 73.7, 76.3 | 1830, 9999 | 88.4, 95.4 | 34.47, 34.65 | 26.84, 27.23 | 4.08, 4.03 | 1.2, 1.0 |  |
| steep | random | 8 | 88.8, 94.4 | 80.5, 93.8 | 515, 550 | 96.0, 96.9 | 33.68, 33.90 | 26.71, 27.13 | 4.12, 4.08 | 1.5, 1.1 |  |
| steep | dense | 8 | 91.1, 97.4 | 88.7, 95.9 | 550, 255 | 97.1, 98.3 | 34.30, 34.51 | 27.06, 27.33 | 4.19, 4.14 | 1.5, 1.2 |  |
| room | swing | 16 | 95.7, 98.1 | 95.3, 97.7 | 745, 385 | 99.0, 99.2 | 40.71, 40.82 | 34.89, 35.13 | 1.31, 1.33 | 1.9, 1.9 |  |
| room | mobile | 16 | 95.2, 95.6 | 95.0, 95.1 | 800, 730 | 97.6, 96.9 | 37.26, 37.38 | 33.05, 33.37 | 0.65, 0.66 | 5.0, 4.9 |  |
| room | snap | 16 | 99.2, 99.8 | 99.1, 99.7 | 110, 25 | 99.7, 99.9 | 42.60, 42.80 | 40.09, 40.62 | 2.13, 2.11 | 0.0, 0.0 |  |
| room | storm | 16 | 78.8, 91.9 | 76.5, 91.2 | 1050, 9999 | 95.4, 96.3 | 40.47, 40.54 | 34.73, 34.95 | 1.34, 1.35 | 1.9, 1.4 |  |
| room | random | 16 | 87.3, 94.5 | 82.9, 92.6 | 675, 660 | 95.7, 97.0 | 40.24, 40.32 | 34.61, 34.74 | 1.35, 1.35 | 2.1, 1.8 | `storm` 1, none |
| room | dense | 16 | 87.8, 95.5 | 83.8, 93.9 | 1240, 855 | 97.0, 98.3 | 40.02, 40.17 | 34.37, 34.69 | 1.37, 1.37 | 2.2, 1.6 |  |
| room | swing | 8 | 94.9, 97.4 | 94.7, 97.2 | 830, 650 | 98.2, 98.4 | 40.56, 40.66 | 34.66, 34.91 | 1.31, 1.33 | 2.3, 1.9 |  |
| room | mobile | 8 | 94.4, 95.4 | 93.9, 95.1 | 1120, 780 | 97.3, 96.7 | 37.19, 37.31 | 32.93, 33.27 | 0.64, 0.67 | 5.4, 5.0 |  |
| room | snap | 8 | 99.7, 100.0 | 99.6, 99.9 | 95, 25 | 99.9, 100.0 | 42.39, 42.61 | 39.48, 40.01 | 2.13, 2.11 | 0.1, 0.0 |  |
| room | storm | 8 | 81.5, 93.3 | 80.0, 92.7 | 760, 1100 | 96.8, 97.2 | 40.12, 40.21 | 34.48, 34.63 | 1.34, 1.34 | 1.9, 1.6 |  |
| room | random | 8 | 87.1, 95.0 | 82.2, 93.2 | 610, 620 | 95.9, 97.0 | 39.80, 39.86 | 34.37, 34.50 | 1.35, 1.35 | 2.2, 1.8 | `storm` 1, none |
| room | dense | 8 | 87.7, 95.7 | 84.8, 94.3 | 1540, 1100 | 96.8, 98.5 | 39.84, 39.99 | 34.23, 34.55 | 1.37, 1.37 | 2.3, 1.7 |  |
| yard | swing | 16 | 93.3, 97.1 | 92.3, 96.7 | 1550, 1070 | 98.9, 99.1 | 40.71, 40.75 | 35.31, 35.55 | 2.02, 2.07 | 1.5, 1.4 |  |
| yard | mobile | 16 | 91.3, 94.8 | 89.7, 93.3 | 1810, 1280 | 98.5, 98.3 | 37.51, 37.67 | 33.93, 34.19 | 0.96, 0.99 | 2.7, 2.5 |  |
| yard | snap | 16 | 97.7, 99.8 | 97.3, 99.5 | 225, 85 | 99.8, 100.0 | 42.50, 42.63 | 39.95, 40.12 | 3.30, 3.28 | 0.0, 0.0 |  |
| yard | storm | 16 | 55.5, 77.5 | 49.2, 76.5 | 9999, 9999 | 91.2, 96.4 | 40.35, 40.35 | 35.00, 35.06 | 2.08, 2.08 | 1.5, 1.2 |  |
| yard | random | 16 | 86.7, 91.1 | 84.6, 86.6 | 875, 1940 | 97.4, 97.2 | 40.56, 40.55 | 35.24, 35.24 | 2.09, 2.08 | 1.6, 1.2 |  |
| yard | dense | 16 | 82.2, 90.1 | 77.2, 83.8 | 1870, 1500 | 93.9, 98.1 | 40.11, 40.14 | 34.87, 35.09 | 2.13, 2.12 | 1.7, 1.3 |  |
| yard | swing | 8 | 93.3, 96.9 | 91.6, 96.5 | 1380, 920 | 98.9, 99.0 | 40.65, 40.69 | 35.21, 35.43 | 2.02, 2.06 | 1.8, 1.5 |  |
| yard | mobile | 8 | 91.4, 94.9 | 90.1, 93.4 | 1790, 1500 | 98.3, 98.3 | 37.51, 37.65 | 33.88, 34.18 | 0.96, 0.99 | 3.3, 2.7 |  |
| yard | snap | 8 | 98.3, 99.7 | 98.1, 99.6 | 200, 80 | 99.9, 99.8 | 42.48, 42.61 | 39.80, 40.04 | 3.31, 3.27 | 0.1, 0.0 |  |
| yard | storm | 8 | 54.6, 77.8 | 52.5, 76.9 | 9999, 9999 | 90.2, 98.2 | 40.26, 40.25 | 34.97, 35.05 | 2.07, 2.08 | 1.6, 1.3 |  |
| yard | random | 8 | 86.5, 91.5 | 84.1, 86.0 | 795, 570 | 97.0, 97.4 | 40.46, 40.44 | 35.11, 35.20 | 2.09, 2.08 | 1.7, 1.5 |  |
| yard | dense | 8 | 82.8, 90.4 | 76.5, 84.2 | 1870, 1530 | 93.7, 98.1 | 40.06, 40.11 | 34.83, 35.04 | 2.13, 2.12 | 1.8, 1.4 |  |

## Before: the table of release 0.5

**Problem.** On real pictures, 4 to 18% of turns were late, and 30% in storms. We knew the judge's causes, but not the stages. Flicker, `stall` on thin LTE and `park`'s 5th percentile were also worse than in fd232922.

**Method.** Commit a3c3fabf makes the simulator print each packet and each turn, and has `scripts/turn_time.py` to read that. Commit bfc0b72d removes both. The runs are of 38d69a0d, with 60 viewers, on seed 102 (storms: 101 to 104).
For each turn we follow the way into the tile of the focus that was last to reach its level. Times count from the start of the turn's clock, when the head has slowed. Turns whose tiles had all been held for a second are left out of the stages: a fifth on `swing`.

### The stages, in 0.5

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

### Why the late ones were late, in 0.5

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

### What was changed

1. **The low level's references are quantised less finely** (`encoder.low_inherited_share`). On `park`, four neighbouring tiles of that level took 253 kbit/s of a link of 375, with keyframes of up to 6.4 kB. After a fall there was nothing that fitted.
2. **A narrow take keeps more of its playout delay.** The viewer took a packet's time off it, on a link of six times the base. That suits the synthetic base, but a real one is under a third as large. The link is now at least 9.5% of the top level.
3. **A link that has lately fallen carries the low level's chains** in its idle time, unless a budget or a short relay pays for that.
4. **Falls and rises cost more,** rises most of all just after a fall, and a link that keeps falling is trusted after 1.5 s, not 0.7.

#### Each by itself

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

#### Together, on fresh seeds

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

### Why dc02635d froze a viewer

It tipped seed 151 of `viewers_do_not_freeze_before_a_slow_relay_is_left` again, and this time we read the run. The viewer moves at 5.43 s, and the slow relay that it leaves has put 186 ms of queue into its link of 683 kbit/s.
The new feed's estimate then falls to 400 kbit/s and stays there, so it seems to take that queue for a fall. With one lost packet, a keyframe of 24 kB takes 700 ms, and the picture stands for 551.

So the fault is in congestion control, like [the second of these](bugs/five-thin-margins.md#a-queue-that-the-last-relay-had-left), and a few ms of playout delay only moved the run onto it. **It is not mended.**
dc02635d stays out. Change 2 leaves the synthetic source as it was, so it does not meet this run. The overload trial that dc02635d had also tipped was not run again.

### Real processes and Chromium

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

### What stands in the way, in 0.5

- **Storms.** A late entry needs 297 kB, which is 262 ms without a forecast, and the link is never idle. [The true gaze gave 87%](courses.md#what-bounds-a-storm). More needs cheaper ways into a tile, and both kinds that were tried cost PSNR: [shorter chains](quantisers-by-view.md) and flatter references.
- **Deep falls.** What is under way when a link falls to a third takes three times as long, which is about all of the playout delay. That delay is at its limit, and the age of a picture at 278 ms of the 300 allowed.
- **Thin margins over the bar.** A third of the late turns on the hall's `swing` and in storms were sharp and did not stay so. The relay does not know the rival, and was not tuned to it.
- **The tripod's `storm` guard** fails on one seed of two, with a peak of 1.56 times the mean egress. It failed in fd232922 too. A still picture leaves links idle, so holding the peak down would only make those turns late.
- **Flicker on `swing`** is still above fd232922's on six clips of eight, by up to 40%. `cliff`'s 5th percentile is about 0.3 dB below it on `swing` and in storms, and `yard`'s up to 0.1 on `mobile`, on other seeds.

### Every row, in 0.5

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
