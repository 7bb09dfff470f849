# The grid, for strong devices and phones in one call

**Problem.** Under the planner that raised the whole focus to one level, finer tiles gained 9 to 24 points of turns with 16 decoders. With 8 they ruined the picture, since the base showed.
One call has both kinds of viewer. We looked for a better single grid, and for ways to give fine tiles to strong devices alone.

**Decided.** The default stays `6,12,6`. Once the planner prices each tile's error by itself, fine tiles gain 0 to 9 points and lose about 0.4 dB. No design below was better for both kinds of viewer.

All figures are from the simulator, on one tuning seed (101), so two or three points are noise. They use two drafts of the planner that prices tiles, which was tuned on `6,12,6`: that favours the default.
A cell is the share of turns in time and the viewport's PSNR. Compare figures only within one table. `mobile`, `storm`, the tripod and browsers were not run.

## Geometry first

Recorded heads keep near the horizon: half of the time within 6 degrees, and 90% of it from -17 to +14. The table is of 500 such gazes with a view of 90 by 90 degrees.
The last two columns are what the best split of a fixed rate would give on even content, against the default, if error falls with the rate to the power of 0.8.

| Tiles in each row | Edges of rows, degrees | Tiles in view | View left bare by seven tiles, % | Focus, dB | View, dB |
|---|---|---|---|---|---|
| **6,12,6** | 45 | 6.0 | 0.4 | 0 | 0 |
| 4,12,4 | 45 | 5.7 | 0.1 | 0 | -0.05 |
| 4,12,4 | 30 | 7.8 | 1.9 | +0.4 | -0.9 |
| 3,16,3 | 37 | 7.8 | 1.1 | +0.6 | -0.5 |
| 4,8,8,4 | 0, 45 | 7.5 | 0.9 | -0.3 | -0.3 |
| 1,6,10,6,1 | 25, 65 | 8.4 | 3.6 | +0.2 | -0.65 |
| 4,8,8,8,4 | 15, 45 | 10.4 | 13.1 | +0.2 | -0.3 |
| The same, offset like bricks | 15, 45 | 10.4 | 11.3 | +0.15 | -0.3 |
| 6,12,12,12,6 | 15, 45 | 13.7 | 32.4 | +0.7 | +0.1 |

A row as high as the view is hard to beat. Bricks and rows of their own heights showed no gain, so `Layout` was not extended.

## Single grids

These have the encoder of fd232922. A number after a colon is the polar rows' height.

| Clip | Grid | `swing`, 16 decoders | `snap`, 16 | `swing`, 8 | `snap`, 8 |
|---|---|---|---|---|---|
| park | **6,12,6** | 75, 35.34 | 48, 36.98 | 76, 35.27 | 50, 36.92 |
| | 4,12,4 | 78, 35.35 | 50, 36.96 | 77, 35.32 | 51, 36.95 |
| | 3,12,3 | 76, 35.30 | 49, 36.87 | 77, 35.27 | 49, 36.86 |
| | 8,12,8 | 76, 35.30 | 51, 36.96 | 74, 35.23 | 54, 36.82 |
| | 6,12,6:36 | 71, 35.36 | 45, 37.13 | 73, 35.34 | 45, 37.11 |
| | 6,12,6:54 | 77, 34.63 | 44, 36.40 | 77, 34.31 | 43, 36.10 |
| | 4,12,4:60 | 76, 34.21 | 40, 36.15 | 75, 33.82 | 40, 35.85 |
| | 6,15,6 | 75, 35.18 | 53, 36.80 | 74, 35.05 | 52, 36.62 |
| | 4,8,8,4 | 77, 35.14 | 51, 36.81 | 76, 34.92 | 54, 36.42 |
| | 4,8,8,8,4 | 79, 34.92 | 55, 36.60 | 64, 32.60 | 54, 33.84 |
| | 6,12,12,12,6 | 77, 34.86 | 58, 36.53 | 12, 30.04 | 20, 30.92 |
| cliff | **6,12,6** | 50, 34.59 | 22, 35.43 | 51, 34.52 | 22, 35.36 |
| | 4,12,4 | 48, 34.52 | 18, 35.35 | 49, 34.49 | 18, 35.32 |
| | 5,10,5 | 53, 34.70 | 30, 35.54 | 53, 34.64 | 30, 35.52 |
| | 4,8,8,4 | 60, 34.87 | 34, 35.77 | 59, 34.65 | 33, 35.49 |
| | 4,8,8,8,4 | 52, 34.40 | 17, 35.28 | 38, 32.42 | 13, 33.18 |
| hall | **6,12,6** | 95, 36.73 | 78, 39.08 | 94, 36.31 | 79, 38.56 |
| | 4,12,4 | 95, 36.62 | 79, 38.96 | 95, 36.43 | 78, 38.80 |
| | 4,8,8,8,4 | 95, 36.16 | 81, 38.54 | 73, 28.22 | 70, 28.60 |

The two best were run again, with a later draft of the planner and with quantisers that follow each view.

| Clip | Grid | `swing`, 16 decoders | `snap`, 16 | `swing`, 8 | `snap`, 8 |
|---|---|---|---|---|---|
| park | **6,12,6** | 76, 34.81 | 60, 36.45 | 76, 34.80 | 60, 36.41 |
| | 4,12,4 | 76, 34.82 | 59, 36.39 | 77, 34.79 | 63, 36.40 |
| | 4,8,8,4 | 78, 34.80 | 56, 36.42 | 77, 34.63 | 57, 36.11 |
| cliff | **6,12,6** | 75, 35.36 | 68, 36.50 | 74, 35.26 | 67, 36.37 |
| | 4,12,4 | 74, 35.34 | 67, 36.44 | 74, 35.28 | 67, 36.38 |
| | 4,8,8,4 | 81, 35.50 | 80, 36.77 | 82, 35.25 | 79, 36.39 |
| hall | **6,12,6** | 93, 35.63 | 88, 37.89 | 92, 35.27 | 89, 37.46 |
| | 4,8,8,4 | 94, 35.57 | 85, 38.01 | 93, 34.31 | 83, 35.51 |

- **Fine tiles leave more of the view bare,** even with 16 decoders: on park's `swing`, 5.3% with 32 tiles and 5.9% with 48, against 3.1%. Pricing the base's error five times higher did not close the gap in PSNR.
- **They also code worse.** At equal rates, 48 tiles lose 0.6 dB at park's low level and 0.3 at its top.
- **`4,8,8,4` suits `cliff`,** probably because it parts the sky from the ground, and has whole macroblocks at that width. It costs a phone 1 to 2 dB on the hall.

## Fine tiles for strong devices alone

**A bound for each design.** A model chose the best tracks for 120 recorded gazes, at 55% of four links, from the real rates and errors of a fine grid. It knows the gaze, and enters tracks for nothing.
A coarse track costs the sum of its fine tiles, which overstates it by up to 0.6 dB at the low level. A cell is the viewport's PSNR, and the focus's gain over the rival.

| Design | park, 48 tiles: 16 decoders | 8 | park, 32 tiles: 16 | 8 | hall, 32 tiles: 16 | 8 |
|---|---|---|---|---|---|---|
| Whole columns at every level | 33.8, +3.1 | 33.8, +3.1 | 33.7, +2.9 | 33.7, +2.9 | 34.8, +5.7 | 34.8, +5.7 |
| Fine tiles at every level | 34.1, +3.7 | 30.9, +2.7 | 34.1, +3.6 | 33.1, +3.6 | 35.3, +6.4 | 28.7, +6.3 |
| Nested: the low level in columns | 34.0, +3.5 | 31.6, +2.9 | 34.0, +3.4 | 33.3, +3.5 | 35.1, +6.1 | 32.3, +5.2 |
| Nested: the low level in double columns | 33.8, +3.3 | 31.6, +2.7 | 33.3, +2.9 | 32.7, +2.9 | 34.3, +5.6 | 31.8, +5.2 |
| Nested: the low and the middle in columns | 33.8, +3.2 | 33.2, +2.9 | 33.8, +3.1 | 33.6, +3.1 | 34.6, +5.7 | 34.2, +5.5 |
| Both sets of tracks | 34.1, +3.7 | 34.0, +3.5 | 34.1, +3.6 | 34.0, +3.5 | 35.3, +6.4 | 35.2, +6.2 |

1. **Nested grids.** I expected these to win. But a phone needs five or six decoders to cover its view, so one or two are left for a focus that spans six fine tiles.
   A coarse middle level mends most of that, and takes away the strong device's gain. A trial in the planner sent a column's low tiles together, and counted them as one decoder.
   It charged the plan, but not the link, for low tiles under higher ones, and it kept a decoder for every column in view. On park with 32 tiles it gave:

   | | `swing`, 16 decoders | `snap`, 16 | `swing`, 8 | `snap`, 8 |
   |---|---|---|---|---|
   | 6,12,6 | 71, 34.76 | 53, 36.34 | 71, 34.70 | 52, 36.29 |
   | 32 tiles | 78, 34.52 | 59, 36.12 | | |
   | 32 tiles, with the low level in columns | 76, 34.45 | 58, 36.14 | 41, 32.23 | 4, 32.25 |

   The phone's figures are well below the bound, so a better planner would raise them. Even the bound is 0.4 to 2.5 dB below whole columns, and the encoder, player, recorder and export were not changed.
2. **A second, coarse set of tracks while a phone watches.** Each viewer would get its own grid's row of the first tables. A strong device would gain up to 9 points and lose 0.4 dB, and the encoder's CPU and the uplink would about double. It was not built.
3. **Software decoders.** The player already turns to them when the hardware refuses one (`web/src/decode/pool.ts`). Such a device is a strong one here, until [its load](device-limits.md) limits it.

Fine tiles are worth another look if a planner can keep their edge covered, since the bound gives them 0.3 to 0.6 dB. The second set is then the only design that harms no phone.

## What eight decoders cost

On the hall they cost 0.4 to 0.5 dB and no turns. On park and `cliff` they cost about 0.1 dB.
A fifth of the hall's pictures have more than seven tiles in view. Keeping the best seven of what a strong device was shown costs 0.27 dB, and choosing them by area is within 0.01 dB of choosing by true error.

The rest arises in the relay, which drops tiles beyond the limit by a forecast, while the player chooses by the true gaze. Giving up to three such tiles their lowest level gained 0.05 dB on `swing` and 0.17 on `snap`.
The 5th percentile rose by 0.1 and 0.3 dB, with the same bytes. Giving them any level was no better. This was tried in `Plan::items`, and is not in the product yet.

## Edges between pixels, and a wrong guess

At a width of 2560 a column has 213.3 pixels, so each tile is resampled when it is cut. Grids that divide `cliff` evenly had 0.3 to 0.5 dB more at the top level, and I blamed the resampling.
A layout was given a number of steps on which its edges lie. These runs have the planner that asks for the focus ahead of need, and 16 decoders.

| `cliff` | Low, dB | Middle | Top | `swing` | `snap` |
|---|---|---|---|---|---|
| Equal columns, resampled | 29.05 | 31.98 | 35.43 | 42, 34.37 | 16, 35.25 |
| Edges on even pixels | 28.89 | 31.85 | 35.36 | 37, 34.21 | 13, 35.13 |
| Edges on macroblocks | 28.95 | 31.97 | 35.66 | 45, 34.46 | 24, 35.38 |

Exact pixels were worse, so the slight blur of resampling seems to help on noisy footage. What gains is whole macroblocks, and only at the top level.
With quantisers that follow each view, and the planner that prices tiles, that gain grew:

| `cliff` | Top, dB | `swing`, 16 decoders | `snap`, 16 | `swing`, 8 | `snap`, 8 |
|---|---|---|---|---|---|
| Equal columns | 36.90 | 75, 35.36 | 68, 36.50 | 74, 35.26 | 67, 36.37 |
| Edges on macroblocks | 37.28 | 76, 35.54 | 73, 36.73 | 77, 35.44 | 72, 36.59 |

The 5th percentile was within 0.1 dB. It changes nothing at widths that 192 divides, such as 1920, 3840 and 7680. It is worth finishing for 2560, 4096 and 8192, of which only the first was measured.
The commits "Cut tiles on the source's pixels at any width" and "Try the columns' edges on macroblocks" have the code, and the next one removes it. This is left to do:

1. Round each edge to the nearest macroblock. The trial rounds down, which moves an edge by up to two degrees. Restate its tests for macroblocks, and run that of the export, which has never run.
2. Have the judge's own geometry (`lab/src/judge/sight.rs`) follow the edges. It assumes equal columns, so the trial's guards and flicker are slightly off. PSNR and turns use the true edges.
3. Check the player's size and its seams, and the stored formats, since the take's layout gains a field.

The trial of a nested low level, and the lowest level for tiles beyond a phone's decoders, are in commit 82bd8f2a, on a draft of the planner.
