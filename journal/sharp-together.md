# The planner, the quantisers and the encoder together

[The planner](pricing-tiles.md), [the quantisers](quantisers-by-view.md) and [the encoder](own-h264-encoder.md) were each tuned and measured alone, on six clips. This is all three on fresh seeds, 501 and 502, in the simulator.
Cells are the mean, with the worse seed in brackets. The program was a dev build of 88db732b, and before it one of ddf9a781, which has the planner and the encoder of fd232922 and today's judge.

`room` and `yard` were kept from all tuning. They and `park` are filmed by `footage film` from photographs in `static/images` of the repository pannellum.org (Matthew Petroff, CC BY-SA 4.0), which are not in this repository.

| Clip | Photograph | Options |
|---|---|---|
| `park` | `wyman-park-playground.jpg` | `--width 1920 --kbps 6000 --seed 4` |
| `room` | `alma-correlator-facility.jpg` | `--width 1920 --kbps 8000 --seed 5 --tilt-deg 15` |
| `yard` | `bma-1.jpg` | `--width 2560 --kbps 10000 --seed 6 --tilt-deg 20` |

## What it gained and cost

- Every row has more turns in time and a higher viewport PSNR, and the two clips that were kept back gained as much as the others.
- **A viewer takes 1 to 19% more bytes.** The hall's `swing` has 12.4 Mbit/s, where the aim is under 12.
- **Flicker is about twice what it was** on `swing` and in storms, and on the `mobile` of narrow clips.
- **`mobile` is worse at its worst on narrow clips,** whose links fall to 0.4 Mbit/s. `stall` newly fails on `lean` and the tripod, and `sharp` on `park`, whose 5th percentile fell by 1.6 dB. No cause was traced.
- Storms remain the weakest case, at 57 to 85%.
- No real process or browser was timed on this build, and the synthetic scenarios were not run again.

## After

| Clip | Scenario | Decoders | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Gain, dB | Mbit/s | On screen, % | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| cliff | swing | 16 | 85.0 (82.1) | 97.2 | 36.53 | 28.18 | +3.39 | 2.20 | 39 | 26 | 4.5 |  |
| cliff | mobile | 16 | 89.2 (88.4) | 96.3 | 34.10 | 26.40 | +2.77 | 1.15 | 36 | 26 | 8.2 |  |
| cliff | snap | 16 | 84.0 (83.1) | 98.1 | 37.64 | 30.51 | +2.77 | 3.71 | 30 | 39 | 0.8 |  |
| cliff | storm | 16 | 75.0 (73.1) | 90.1 | 37.11 | 28.91 | +3.31 | 2.28 | 33 | 32 | 3.5 |  |
| park | swing | 16 | 82.7 (81.9) | 95.6 | 35.78 | 30.19 | +3.15 | 1.46 | 44 | 20 | 4.9 |  |
| park | mobile | 16 | 75.9 (74.5) | 90.1 | 32.83 | 26.80 | +2.39 | 0.77 | 39 | 20 | 12.5 | sharp stall |
| park | snap | 16 | 76.9 (75.2) | 96.9 | 37.42 | 34.08 | +2.71 | 2.45 | 36 | 32 | 0.5 |  |
| park | storm | 16 | 73.3 (72.8) | 83.7 | 35.46 | 29.52 | +2.90 | 1.51 | 41 | 25 | 3.9 |  |
| lean | swing | 16 | 94.7 (94.1) | 97.9 | 33.07 | 26.59 | +3.91 | 1.49 | 40 | 23 | 3.3 |  |
| lean | mobile | 16 | 93.7 (93.0) | 96.8 | 29.30 | 24.34 | +2.82 | 0.77 | 35 | 24 | 9.2 | stall |
| lean | snap | 16 | 97.5 (97.4) | 99.1 | 34.92 | 31.49 | +3.17 | 2.49 | 32 | 36 | 0.1 |  |
| lean | storm | 16 | 63.7 (62.4) | 76.5 | 32.92 | 25.87 | +3.56 | 1.53 | 37 | 28 | 3.1 |  |
| tripod | swing | 16 | 94.8 (94.4) | 97.0 | 49.56 | 42.61 | +5.50 | 1.37 | 35 | 28 | 3.2 |  |
| tripod | mobile | 16 | 84.0 (83.4) | 90.8 | 45.92 | 38.70 | +4.81 | 0.74 | 32 | 27 | 9.6 | stall |
| tripod | snap | 16 | 99.9 (99.7) | 99.9 | 51.31 | 48.61 | +4.69 | 2.45 | 24 | 46 | 0.1 |  |
| tripod | storm | 16 | 86.1 (85.0) | 86.9 | 49.24 | 41.91 | +4.88 | 1.46 | 32 | 32 | 3.3 | storm |
| hall | swing | 16 | 96.1 (95.7) | 97.9 | 36.98 | 30.02 | +4.57 | 12.41 | 41 | 23 | 3.1 |  |
| hall | mobile | 16 | 97.8 (97.3) | 98.7 | 32.59 | 28.89 | +3.37 | 6.20 | 34 | 26 | 4.1 |  |
| hall | snap | 16 | 94.6 (94.3) | 97.5 | 39.24 | 34.84 | +3.80 | 20.40 | 33 | 35 | 0.2 |  |
| hall | storm | 16 | 68.6 (65.9) | 85.8 | 36.38 | 29.36 | +4.13 | 12.70 | 38 | 28 | 2.6 |  |
| steep | swing | 16 | 96.3 (95.8) | 98.6 | 34.42 | 27.70 | +4.32 | 4.28 | 39 | 24 | 2.7 |  |
| steep | mobile | 16 | 96.6 (96.4) | 99.1 | 30.35 | 25.91 | +3.09 | 2.14 | 35 | 25 | 4.3 |  |
| steep | snap | 16 | 97.9 (97.9) | 99.1 | 36.35 | 32.41 | +3.49 | 7.14 | 31 | 37 | 0.1 |  |
| steep | storm | 16 | 69.8 (69.6) | 84.0 | 34.28 | 27.06 | +3.93 | 4.39 | 35 | 30 | 2.5 |  |
| room | swing | 16 | 95.1 (94.9) | 98.5 | 40.39 | 34.82 | +3.74 | 1.42 | 43 | 23 | 3.1 |  |
| room | mobile | 16 | 93.7 (93.2) | 96.5 | 37.10 | 32.24 | +2.79 | 0.73 | 38 | 24 | 7.1 |  |
| room | snap | 16 | 98.6 (98.4) | 99.6 | 42.06 | 39.30 | +3.65 | 2.35 | 35 | 35 | 0.3 |  |
| room | storm | 16 | 83.1 (83.0) | 90.1 | 40.27 | 34.77 | +3.49 | 1.46 | 39 | 28 | 3.1 |  |
| yard | swing | 16 | 93.2 (92.9) | 98.6 | 40.60 | 35.81 | +3.83 | 2.19 | 45 | 21 | 3.5 |  |
| yard | mobile | 16 | 93.1 (92.6) | 97.6 | 37.59 | 34.30 | +2.86 | 1.10 | 39 | 24 | 6.1 |  |
| yard | snap | 16 | 96.7 (96.4) | 99.3 | 42.11 | 39.66 | +3.64 | 3.72 | 36 | 35 | 0.5 |  |
| yard | storm | 16 | 59.0 (57.3) | 86.3 | 40.22 | 35.58 | +3.62 | 2.27 | 42 | 25 | 3.4 |  |
| hall | swing | 8 | 95.1 (95.0) | 96.4 | 36.57 | 29.73 | +4.15 | 12.41 | 41 | 23 | 3.5 |  |
| hall | mobile | 8 | 97.2 (97.0) | 97.9 | 32.40 | 28.69 | +3.18 | 6.22 | 35 | 27 | 4.4 |  |
| hall | snap | 8 | 94.4 (94.2) | 96.6 | 38.74 | 33.69 | +3.29 | 20.40 | 33 | 35 | 0.2 |  |
| hall | storm | 8 | 69.5 (67.8) | 85.2 | 35.72 | 28.69 | +3.47 | 12.69 | 38 | 28 | 2.9 |  |
| cliff | swing | 8 | 84.7 (81.9) | 96.7 | 36.42 | 28.02 | +3.28 | 2.19 | 39 | 26 | 5.1 |  |
| park | swing | 8 | 82.4 (81.8) | 95.1 | 35.72 | 30.12 | +3.09 | 1.46 | 44 | 20 | 4.7 |  |
| lean | swing | 8 | 93.6 (93.3) | 96.7 | 32.80 | 26.13 | +3.64 | 1.49 | 40 | 23 | 4.0 |  |
| tripod | swing | 8 | 92.7 (91.9) | 95.1 | 48.94 | 40.72 | +4.88 | 1.37 | 35 | 29 | 3.3 |  |
| steep | swing | 8 | 95.8 (95.7) | 97.4 | 34.15 | 27.31 | +4.05 | 4.28 | 39 | 25 | 3.3 |  |

With a budget of 6.5 Mbit/s:

| Clip | Scenario | Decoders | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Gain, dB | Mbit/s | On screen, % | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| hall | swing | 16 | 95.4 (95.3) | 99.6 | 33.47 | 30.09 | +4.96 | 5.50 | 43 | 17 | 3.8 |  |

## Before

| Clip | Scenario | Decoders | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Gain, dB | Mbit/s | On screen, % | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| hall | swing | 16 | 81.8 (81.0) | 96.0 | 35.48 | 29.58 | +3.07 | 10.81 | 32 | 35 | 1.3 |  |
| hall | mobile | 16 | 95.4 (94.2) | 97.4 | 32.06 | 28.55 | +2.85 | 5.63 | 33 | 27 | 5.0 |  |
| hall | snap | 16 | 62.0 (60.9) | 95.0 | 38.30 | 34.16 | +2.85 | 18.76 | 32 | 35 | 0.4 |  |
| hall | storm | 16 | 55.0 (53.2) | 79.9 | 35.02 | 29.02 | +2.78 | 10.94 | 31 | 37 | 1.3 |  |
| cliff | swing | 16 | 29.8 (29.1) | 75.2 | 34.10 | 28.31 | +0.96 | 1.96 | 26 | 44 | 2.2 | fair sharp |
| cliff | mobile | 16 | 53.2 (52.1) | 89.3 | 32.40 | 26.47 | +1.06 | 0.99 | 27 | 36 | 4.1 |  |
| cliff | snap | 16 | 13.0 (11.9) | 56.0 | 35.27 | 30.01 | +0.40 | 3.43 | 23 | 45 | 0.7 | fair sharp |
| cliff | storm | 16 | 14.6 (10.4) | 54.6 | 34.63 | 28.94 | +0.83 | 1.95 | 21 | 47 | 1.7 | fair sharp |
| tripod | swing | 16 | 87.3 (86.1) | 92.5 | 48.16 | 41.84 | +4.10 | 1.27 | 31 | 35 | 2.6 |  |
| tripod | mobile | 16 | 77.1 (76.2) | 87.1 | 44.57 | 38.76 | +3.46 | 0.62 | 28 | 33 | 5.7 |  |
| tripod | snap | 16 | 96.9 (96.9) | 97.5 | 50.52 | 45.77 | +3.90 | 2.26 | 27 | 39 | 0.3 |  |
| tripod | storm | 16 | 84.6 (84.4) | 91.6 | 47.90 | 41.82 | +3.54 | 1.26 | 30 | 34 | 2.4 | storm |
| lean | swing | 16 | 63.6 (62.3) | 93.1 | 31.22 | 25.48 | +2.06 | 1.30 | 30 | 37 | 1.8 |  |
| lean | mobile | 16 | 70.3 (70.1) | 96.7 | 28.06 | 24.36 | +1.59 | 0.67 | 30 | 30 | 4.6 |  |
| lean | snap | 16 | 56.3 (52.3) | 89.9 | 33.68 | 30.06 | +1.93 | 2.27 | 29 | 37 | 0.3 |  |
| lean | storm | 16 | 39.5 (38.6) | 75.9 | 31.17 | 25.35 | +1.81 | 1.31 | 28 | 39 | 2.0 | sharp |
| steep | swing | 16 | 66.7 (66.3) | 93.4 | 32.44 | 26.89 | +2.34 | 3.75 | 30 | 37 | 1.2 |  |
| steep | mobile | 16 | 84.6 (82.9) | 97.6 | 29.17 | 25.36 | +1.91 | 1.88 | 30 | 30 | 3.4 |  |
| steep | snap | 16 | 52.5 (52.1) | 91.6 | 35.08 | 30.91 | +2.22 | 6.55 | 29 | 37 | 0.2 |  |
| steep | storm | 16 | 43.6 (41.5) | 72.1 | 32.40 | 26.66 | +2.05 | 3.76 | 27 | 41 | 1.0 | sharp |
| park | swing | 16 | 48.5 (46.2) | 84.6 | 34.59 | 30.30 | +1.96 | 1.40 | 33 | 35 | 2.9 | fair sharp |
| park | mobile | 16 | 63.5 (61.2) | 85.7 | 32.12 | 28.41 | +1.68 | 0.72 | 33 | 28 | 8.4 | stall |
| park | snap | 16 | 26.1 (25.7) | 82.4 | 36.57 | 33.34 | +1.86 | 2.43 | 32 | 36 | 0.4 |  |
| park | storm | 16 | 45.3 (44.4) | 84.3 | 34.38 | 29.98 | +1.81 | 1.41 | 31 | 38 | 2.7 | sharp |
| room | swing | 16 | 61.8 (60.9) | 94.1 | 38.88 | 33.73 | +2.23 | 1.26 | 33 | 36 | 1.8 | fair |
| room | mobile | 16 | 75.9 (72.9) | 95.3 | 36.08 | 32.53 | +1.77 | 0.66 | 33 | 29 | 5.3 |  |
| room | snap | 16 | 68.5 (66.7) | 97.4 | 41.03 | 37.98 | +2.63 | 2.21 | 33 | 36 | 0.3 |  |
| room | storm | 16 | 31.7 (28.7) | 79.1 | 38.82 | 33.75 | +2.04 | 1.27 | 30 | 38 | 1.8 | fair |
| yard | swing | 16 | 75.1 (74.8) | 95.7 | 39.50 | 35.12 | +2.73 | 2.05 | 34 | 34 | 1.6 | fair |
| yard | mobile | 16 | 87.4 (86.9) | 97.0 | 37.11 | 34.03 | +2.38 | 1.05 | 34 | 28 | 5.0 |  |
| yard | snap | 16 | 69.5 (66.7) | 97.1 | 41.38 | 38.55 | +2.91 | 3.61 | 34 | 35 | 0.4 |  |
| yard | storm | 16 | 22.1 (20.5) | 59.3 | 39.21 | 34.91 | +2.61 | 2.08 | 33 | 36 | 1.7 |  |

## With courses, errors as they are seen, and wander

This is [the planner of courses](courses.md), [the weighed errors](errors-as-seen.md) and [the allowance for wander](wandering-delay.md) together, on a dev build of 2245170b and the fresh seeds 801 and 802.
The seeds differ from those above, which moves a clip's PSNR by up to half a dB. The gain over the rival moves far less.

- The gain on `swing` rose by 0.4 to 1.0 dB on every clip, for 5 to 9% fewer bytes. The weakest clips gained about 7 points of turns.
- Storms gained up to 9 points on some clips, and nothing on the hall.
- **The hall's `mobile` lost 2 points, and `stall` fails on the `mobile` of all four clips that are 1920 wide,** newly on `room`. Their stalls are within the limit, but only 98.1 to 98.7% of their pictures have an even age.
- **The rule for a delay that wanders only on the way forth misfires on thin LTE.** Without it (`cc.sole_from=0.9999`), `lean`'s `mobile` had 93.7% in place of 91.8, 0.6 dB more at the 5th percentile, and a sixth less flicker. `park` gained 0.4 points. `stall` failed either way.

| Clip | Scenario | Decoders | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Gain, dB | Mbit/s | On screen, % | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| cliff | swing | 16 | 89.7 (88.6) | 98.2 | 37.45 | 28.71 | +4.19 | 2.00 | 46 | 20 | 2.3 |  |
| cliff | mobile | 16 | 91.4 (91.3) | 95.1 | 34.96 | 26.77 | +3.43 | 1.10 | 43 | 19 | 6.5 |  |
| cliff | snap | 16 | 86.8 (86.7) | 97.9 | 38.25 | 30.68 | +3.45 | 3.37 | 34 | 33 | 0.2 |  |
| cliff | storm | 16 | 79.1 (78.9) | 92.6 | 37.86 | 29.43 | +4.09 | 2.07 | 39 | 27 | 1.8 |  |
| park | swing | 16 | 90.2 (89.7) | 96.5 | 36.40 | 30.83 | +3.86 | 1.35 | 51 | 15 | 2.7 |  |
| park | mobile | 16 | 82.5 (82.2) | 90.0 | 33.28 | 26.46 | +2.86 | 0.73 | 46 | 15 | 13.7 | stall |
| park | snap | 16 | 88.2 (87.6) | 99.1 | 37.99 | 34.55 | +3.28 | 2.23 | 39 | 28 | 0.1 |  |
| park | storm | 16 | 75.3 (70.5) | 85.7 | 36.01 | 30.30 | +3.54 | 1.40 | 47 | 21 | 2.6 |  |
| lean | swing | 16 | 95.2 (94.8) | 98.3 | 33.75 | 27.09 | +4.70 | 1.39 | 46 | 19 | 2.7 |  |
| lean | mobile | 16 | 91.8 (91.7) | 94.0 | 29.79 | 23.54 | +3.31 | 0.75 | 43 | 18 | 12.8 | stall |
| lean | snap | 16 | 98.3 (98.0) | 99.8 | 35.86 | 32.42 | +4.15 | 2.35 | 34 | 32 | 0.0 |  |
| lean | storm | 16 | 71.8 (71.6) | 83.6 | 33.62 | 26.13 | +4.39 | 1.43 | 42 | 24 | 2.6 |  |
| tripod | swing | 16 | 95.3 (94.1) | 97.2 | 49.79 | 43.47 | +5.94 | 1.26 | 41 | 22 | 2.6 |  |
| tripod | mobile | 16 | 85.3 (84.2) | 90.0 | 46.09 | 39.01 | +5.07 | 0.73 | 36 | 22 | 10.7 | stall |
| tripod | snap | 16 | 99.9 (99.8) | 99.9 | 51.37 | 48.86 | +4.77 | 1.96 | 31 | 34 | 0.0 |  |
| tripod | storm | 16 | 90.1 (89.6) | 90.7 | 49.50 | 42.62 | +5.30 | 1.30 | 37 | 25 | 2.4 | storm |
| steep | swing | 16 | 97.3 (97.0) | 98.7 | 35.29 | 28.30 | +5.33 | 4.02 | 45 | 19 | 1.8 |  |
| steep | mobile | 16 | 96.9 (96.9) | 97.6 | 31.31 | 26.26 | +4.07 | 2.16 | 43 | 19 | 5.4 |  |
| steep | snap | 16 | 98.9 (98.6) | 99.6 | 37.46 | 33.48 | +4.68 | 6.78 | 34 | 33 | 0.0 |  |
| steep | storm | 16 | 75.7 (75.4) | 87.9 | 35.18 | 27.49 | +4.94 | 4.12 | 41 | 25 | 1.6 |  |
| room | swing | 16 | 96.3 (95.2) | 98.4 | 41.02 | 35.35 | +4.42 | 1.33 | 49 | 18 | 2.7 |  |
| room | mobile | 16 | 93.5 (93.2) | 94.8 | 37.67 | 31.75 | +3.33 | 0.72 | 46 | 18 | 12.4 | stall |
| room | snap | 16 | 99.7 (99.5) | 99.9 | 42.68 | 40.09 | +4.30 | 2.13 | 39 | 29 | 0.1 |  |
| room | storm | 16 | 83.1 (81.4) | 96.4 | 40.83 | 35.17 | +4.14 | 1.36 | 45 | 22 | 2.7 |  |
| yard | swing | 16 | 95.0 (94.4) | 98.3 | 40.91 | 35.98 | +4.28 | 2.07 | 53 | 15 | 2.3 |  |
| yard | mobile | 16 | 94.3 (93.7) | 96.9 | 37.99 | 34.20 | +3.32 | 1.11 | 49 | 16 | 7.2 |  |
| yard | snap | 16 | 97.6 (97.5) | 99.5 | 42.53 | 39.91 | +4.08 | 3.31 | 42 | 27 | 0.1 |  |
| yard | storm | 16 | 60.6 (57.4) | 94.9 | 40.62 | 35.64 | +4.10 | 2.13 | 50 | 19 | 2.2 |  |
| hall | swing | 16 | 96.9 (96.2) | 98.5 | 37.79 | 30.58 | +5.56 | 11.82 | 48 | 17 | 2.4 |  |
| hall | mobile | 16 | 95.9 (95.6) | 96.8 | 33.30 | 28.95 | +4.14 | 6.20 | 43 | 19 | 4.5 |  |
| hall | snap | 16 | 95.3 (95.2) | 98.4 | 40.72 | 35.67 | +5.30 | 19.81 | 38 | 29 | 0.1 |  |
| hall | storm | 16 | 68.1 (66.7) | 88.9 | 37.15 | 29.99 | +5.07 | 12.07 | 45 | 22 | 2.4 |  |
| hall | swing | 8 | 95.8 (95.6) | 97.4 | 37.52 | 30.42 | +5.30 | 11.78 | 48 | 18 | 2.5 |  |
| hall | mobile | 8 | 96.1 (96.0) | 97.2 | 33.16 | 28.76 | +4.01 | 6.19 | 43 | 20 | 5.0 |  |
| hall | snap | 8 | 95.3 (95.2) | 98.4 | 40.26 | 34.72 | +4.84 | 19.80 | 38 | 29 | 0.1 |  |
| hall | storm | 8 | 68.5 (65.0) | 89.2 | 36.58 | 29.52 | +4.51 | 12.05 | 45 | 22 | 2.4 |  |

With a budget of 6.5 Mbit/s:

| Clip | Scenario | Decoders | In time, % | At 0 dB, % | PSNR, dB | 5th percentile | Gain, dB | Mbit/s | On screen, % | Never used, % | Flicker | Fails |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| hall | swing | 16 | 97.5 (97.2) | 99.5 | 34.48 | 30.53 | +6.05 | 5.56 | 51 | 12 | 1.9 |  |

### A longer playout delay for narrow takes: built, and not kept

Commit dc02635d reckons a packet's time by the measured link. On the same seeds, `mobile` gained 1.2 to 1.8 points on `lean`, `park` and the tripod, 0.3 to 0.7 dB at the 5th percentile, and had a quarter less flicker. `stall` still failed.
Then survival's seed 151 froze a viewer, and overload trial 17000000092 ended with a frame unsaved. Both pass without it, and neither was traced. The next commit removes it.

### The synthetic source, beside fd232922

This is `scripts/turns.py sim` on one seed, 801. Each cell is the share of turns in time, and the stall in ms a minute. **LTE and crowded links have lost more than the half point that was allowed,** and `mixed` fails `stall` where it failed `quality`.

| | fd232922 | Now | Without the rule for the way forth |
|---|---|---|---|
| `mobile` | 97.2, 12 | 96.4, 34 | 96.9, 24 |
| The phones of `mixed` | 88.3, 71 | 88.0, 151 | 88.8, 116 |
| Eight on a link | 98.6, 3 | 97.9, 2 | 97.8, 6 |

All rows were run only with commit dc02635d's change. There `swing`, `snap`, `hands`, `storm`, `failover`, `far`, `still`, `15fps` and `12x6` were within 0.1 points of fd232922, and busy Wi-Fi was a point lower.
