# Planning by when a tile is needed

**Problem.** The first scheduler ([scheduling.md](scheduling.md)) left 1% of turns late on swing, and 3 to 9% on mobile links,
still footage, fine grids and low frame rates. With `busy` footage or at 60 frames a second it left 0.5%, and with no packet
loss at all about as many as with it. So the cause was the bytes of keyframes. The judge's "packet loss" mostly names a
bystander: a large chain nearly always loses a packet.

Some forty timelines of late turns (gaze, tiles shown and units received, every 67 ms) showed four habits:

1. A head drifted steadily toward a tile while the link had room, and the chain began too late. Then the old keyframe went,
   and 100 ms later the new one.
2. The margin was as wide above and below the focus as beside it, and included tiles that could only ever give it a sliver.
3. After a fall from the top level to the middle, every tile's chain was due at once, just when the buffer was used up.
4. A sharp frame was in hand, and soft ones were shown until its time came.

## The design

- **Distance is how far the head must turn for a tile to matter:** to cover 3% of the focus, a nod counting about twice
  (`Nearby::turn_deg`).
- **Each tile gets a period.** That distance closes as forecast, and by 19 degrees a second and a fifth of the head's speed
  besides (`feed/rank.rs`). The margin is whatever may be needed within 0.9 s. A tile is entered at the frame that is needed.
  If that has yet to be captured, its long steps go, unless the cache expects a keyframe first. Frames before and after the
  period go last.
- **A tile changes level at a keyframe** (`feed/entry.rs`). It stays on its higher track while that costs less than the chain
  into the lower, so the chains of a focus are spread over a second.
- **The viewer leaps.** A sharp frame that is due within 135 ms is shown at once in place of soft ones, and stands until its
  time. Leaps and holds share one allowance of 4% of the frames. The relay picks the frame that can be *shown* soonest.
- **The viewport's tiles wait by how little of them shows.** That alone took its coverage on 12x6 from 90.5% to 92.6%.

## What each part is worth

Percent of turns late, in `sim`. These are the scenarios cut down to one call of 70 to 120 viewers for 30 to 36 s, with the
livelier half of the training traces, so they are harsher than the published ones. Two new seeds, 3,000 to 5,000 turns a
cell: a tenth of a cell is noise, and about 0.08 in the last column, which is the geometric mean. A part was left out by
changing its constant.

| | swing | mobile | still | 12x6 | 15 fps | phone | 10 Hz | storm | mean |
|---|---|---|---|---|---|---|---|---|---|
| Before (19f4123) | 1.40 | 3.76 | 4.99 | 6.57 | 6.95 | 2.96 | 3.31 | 3.80 | 3.81 |
| **Now** | **0.59** | **2.63** | **3.14** | **4.61** | **4.23** | **2.06** | **1.93** | **2.91** | **2.40** |
| Plain distance to the focus | 1.14 | 5.02 | 4.18 | 6.71 | 6.89 | 3.42 | 3.05 | 3.70 | 3.79 |
| A margin of 0.3 s | 0.70 | 2.90 | 4.11 | 4.64 | 5.30 | 2.20 | 2.42 | 3.25 | 2.78 |
| Changing level at once | 0.81 | 2.77 | 3.61 | 4.90 | 4.95 | 1.96 | 2.13 | 2.84 | 2.64 |
| Every frame of a tile, whenever it is needed | 0.72 | 3.02 | 3.41 | 4.37 | 4.95 | 2.16 | 1.93 | 3.15 | 2.60 |
| No leap | 0.68 | 2.57 | 3.31 | 5.04 | 4.53 | 2.16 | 1.90 | 3.32 | 2.55 |

The third row overstates its part, as the other constants were not fitted anew. They came from about 1,200 mirrored pairs of
runs over 13 variants, on training traces, with the guards as penalties. The last 550 came after this table, and gained only 1%.

It costs 5% more bytes. A relay core carried 524 and 538 viewers, against 526 and 545 before (400 viewers, alternating runs on
a shared 32-core Xeon VM).

On the traces that no tuning saw, with the published scenarios and variants, in `sim`: percent in time / p99 in ms.
"Now" includes everything else that changed since 19f4123. Every guard holds in all of these runs.

| | Before, seed 301 | 302 | Now, 301 | 302 |
|---|---|---|---|---|
| steady | 99.7 / 0 | 99.5 / 53 | 100.0 / 0 | 99.7 / 0 |
| swing | 98.8 / 216 | 98.6 / 248 | 99.3 / 61 | 99.4 / 69 |
| mobile | 96.6 / 522 | 95.9 / 535 | 96.9 / 467 | 95.8 / 661 |
| snap | 99.8 / 126 | 99.2 / 138 | 99.8 / 108 | 99.7 / 123 |
| storm | 97.0 / 415 | 96.4 / 472 | 97.7 / 358 | 97.3 / 418 |
| still | 95.4 / 679 | 94.5 / 656 | 97.3 / 492 | 96.8 / 572 |
| grid-12x6 | 93.4 / 935 | 92.8 / 851 | 95.2 / 775 | 94.4 / 793 |
| cube | 98.1 / 375 | 98.1 / 324 | 98.9 / 211 | 98.5 / 262 |
| fps-15 | 91.6 / 931 | 89.9 / 991 | 93.8 / 906 | 92.6 / 983 |
| phone | 96.7 / 477 | 96.7 / 553 | 97.9 / 414 | 97.9 / 339 |
| gaze-10hz | 97.1 / 429 | 96.7 / 430 | 98.0 / 327 | 98.0 / 306 |

**Mobile gained on the training traces and next to nothing on these.** At 15 frames a second the viewport's coverage is
within a point of its guard, as it was before.

## What failed

| Idea | Result |
|---|---|
| When the link is short, send even frames first and let the viewer skip the odd | 3.61 against 2.62. Frames were skipped so often that the allowance was gone when it was needed |
| Keyframes on multiples of four, so that all tiles share their long steps | Worse, by five standard errors: they come in bunches |
| A leap that shortens the delay, which then grows back | A little worse, and it leaves less in hand when a relay dies |
| Saving up for six holds, not three | Nothing |
| Acceleration in the forecast, again; a pull toward the horizon; allowing for the lag of 10 Hz reports | The search drove each to nothing |
| The viewport's tiles by the later gaze | 92.3% coverage against 92.6%, and no more turns |
| Bursts of 17 ms, or of 34, for 22 | Each costs 0.2 to 0.3 points on mobile |
| Keeping a slow head's plan for 25 ms, to save CPU | 2.60 against 2.55; not worth it |
| Letting the search loose on the viewport's patience | It bought turns with the `sharp` guard (88.7% on 12x6), and was put back |

Two things would gain 0.2 points each on mobile and were left, since they are paid for by the base: its keyframes every 108
frames for 84, which lengthens the chain for joining and rejoining, and a head start of 150 ms for 235.

## What is left

- **Links that the focus fills.** On mobile, two late turns in three had a link too thin for the base and the focus. On 12x6
  the top level is owed from 8.6 Mbit/s, by a count of six tiles where the focus usually touches eight or nine.
- **Deep falls.** From 23 Mbit/s to 4, what was sent in the last round trip takes the whole playout delay to drain.
- **Storms.** Most late turns are not the storm's own. They ended in the 450 ms before it, and their sharpness had not lasted
  300 ms when the head was thrown elsewhere.
- **Snap turns on still footage** stay at about 60%. Five keyframes of 150 kB are 270 ms of a 22 Mbit/s link.
- **The storm guard in calls of ten** measures the links more than the storm. Over twelve calls, the busiest 100 ms was 1.35
  times the mean in the median storm and 1.69 in the worst; at moments with no storm, 1.32 and 1.62. Holding a call under 1.5
  would mean refusing viewers their own links as they turn.
- **`overload`'s late call** is judged only until its links exceed the egress, about a second. Its viewers have had a picture
  for half of that, and the first picture does not wait for tiles. Passing would mean holding it back.
