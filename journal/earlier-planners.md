# The first two planners

**Superseded** by [one planner](planner.md) and [a steady playout](playout.md). Both designs held the whole picture still to hide a late
tile, and fitted the benchmark's own curve, which flatters their figures. What lasts of them is the chain entered by deadline,
the margin, and the list of what failed. Their files are in commit 8a60bcb.

## The first: what goes in the next burst

**Problem.** A cold tile costs half a second of its own bytes, the link has about 30% to spare, and its rate changes
under us. Something must decide, 30 to 60 times a second, which few kilobytes are worth most.

This is the first design. [The second design](#the-second-by-when-a-tile-is-needed) has what was changed since: the margin, where a
tile is entered, and the constants.

### The design

- **The viewer plays out 270 ms late, and tells the relay when each frame is due.** The relay then has eight frames in
  its cache that the viewer has not shown. A turn does not pay for that delay, since the chain is only needed up to the
  frame about to be shown. What the delay buys is a buffer against a falling link, and sight of coming keyframes.
- **One ranking.** Every wanted track is ranked by the deadline of its next unit plus a *deadline offset* that stands for its
  worth: none for the focus, 70 ms and up for the margin, more for the rest of the view. The base has a head start.
- **The focus is entered at one frame.** It is sharp only when all its tiles are, so the relay looks for the first
  frame whose chains can *all* arrive in time, and sends nothing for earlier ones. A chain that a keyframe is about to
  replace is thereby given up.
- **The level follows the least rate of the last 800 ms.** After a rise the old level stays first while the new one is
  fetched behind it. While the level is high, the low level's keyframes and layer-0 frames are sent in idle time.
- **The viewer holds a sharp picture** for up to 135 ms rather than flash a soft tile, within 4% of its frames, and shows
  the next frame early if that sharpens the focus.
- **When the base stops, its last two frames are spread out** in the same way, which adds up to 270 ms before the picture stands.
- **Fast turns are fitted to a minimum-jerk curve.** Distance × acceleration / speed² depends only on how far along
  the movement is, so three samples give its end, about 90 ms into a 240 ms turn.

### What each part is worth

Commit 5ec74d7 has a switch that leaves one out: `PANORELAY_WITHOUT=NAME panorelay sim scenarios/swing.toml --seed 21`.
Turns sharp within 150 ms / p99 in ms, on traces that the tuning never saw. One seed: differences under 0.2 are noise.

| Without | swing | mobile | snap |
|---|---|---|---|
| nothing | **98.7 / 218** | **96.3 / 538** | **99.8 / 110** |
| `prediction`: the last gaze is used | 91.6 / 755 | 85.3 / 1,040 | 95.9 / 184 |
| `landing`: a fast turn just coasts | 98.6 / 217 | 96.3 / 525 | 88.7 / 208 |
| `deadline`: tile by tile, in order of worth | 97.2 / 418 | 91.7 / 847 | 83.5 / 252 |
| `joint`: every chain is finished, to the next frame | 98.5 / 269 | 95.5 / 723 | 96.0 / 193 |
| `sure`: the level follows the estimate at once | 98.5 / 236 | 81.6 / 9,999 | 99.8 / 112 |
| `margin`: only the focus gets its level | 97.6 / 288 | 95.6 / 535 | 99.7 / 126 |
| `hold`: a fixed playout | 97.6 / 375 | 93.6 / 706 | 99.1 / 148 |
| `early` | 98.6 / 247 | 96.0 / 568 | 99.7 / 127 |
| `fallback` | 98.6 / 233 | 96.0 / 535 | 99.9 / 114 |

**Snap flatters the fit.** Its heads follow exactly the curve that is fitted, without noise. On real heads the fit is
worth nothing that one seed can show. Coasting is worse than no prediction at all on snap, because it overshoots.

The margin costs 5% more bytes and the fallback 1.5%. A model made before any code had said that tiles beyond the
predicted path gain nothing; here they gain a point on swing.

### How the constants were found

By hand first, which already gave 98.9% on swing, 96.4% on mobile and 94.7% on snap. Then four rounds of about 700 to
1,600 simulations each moved all 45 constants at once, in mirrored random pairs on the same seed, and a regression
said which way each should go. They used half of the head traces and three of the five link traces, and new seeds.
It took snap to 99.8% (mostly by keyframe interval and the base's head start) and mobile to 97.5%, and did nothing for
swing. Most constants hardly matter.

The search was worth more as a test. 8 of its last 1,610 runs froze for over 500 ms *with no fault at all*: after a deep
fall the viewer doubted its edge, and the standby started at the rate from before the fall and overran the link. No
single run of the scenarios had shown it.

### What failed

- **A low level first, then the right one.** Sending the warm fallback for the frames before a chain lands lost turns
  on every scenario: the search pushed its deadline offset from -100 to +224 ms, where it never runs.
- **Acceleration in the forecast.** A linear fit to the traces cut the error at 230 ms by a tenth. It gained nothing in
  turns, and on snap it sent chains for tiles that the head flew past.
- **A middle-level fallback** beside the low one: no gain, more bytes.
- **Slices of 8 ms for the rate estimate.** Jitter made a steady link dip a level now and then. A cumulative test
  replaced them.
- **Fine grids.** On 12x6 the focus can fill the link at the top level, and a moving head left the edge of the viewport
  on the base 13% of the time. I guessed that the plan's budget was the cause, and was wrong: it was the order of
  sending. A feedback loop that favoured the edge after it had been bare gave 92.0% of turns for 92% of coverage. A
  fixed shorter deadline offset for smaller tiles gave 94.6% for 91.6%, and stayed.
  Shortening it on 8x4 as well then cost a third of a point on steady, which I noticed only because the first version
  beat the last one there. The deadline offset now goes with a tile's area, and the top level's keyframes are a little rarer.
- **Holding the first guess against the link.** For 800 ms after a join or a failover the level followed the guess.
  Leaving it out of the least rate took viewers who stay 8 s from 95.6% to 97.9%.
- **Sending the base's layer-0 frames twice** on paths of 250 to 300 ms with 1 to 3% loss: 16 and 4 freezes for 22 and 6. Not kept.
- **Showing the first chain as it came.** It made the first picture 260 ms sooner at p99, but over a second old.

### What is left

On swing about three quarters of the late turns are near a fall of the link: a round trip of top-level tiles is
already in the queue, and cannot be taken back. On mobile most are on links too thin for the base and the focus.
Resting between frames while the head is slow halves the relay's bursts, and costs about 0.1 point on swing.

## The second: by when a tile is needed

**Problem.** The first planner left 1% of turns late on swing, and 3 to 9% on mobile links,
still footage, fine grids and low frame rates. With `busy` footage or at 60 frames a second it left 0.5%, and with no packet
loss at all about as many as with it. So the cause was the bytes of keyframes. The judge's "packet loss" mostly names a
bystander: a large chain nearly always loses a packet.

Some forty timelines of late turns (gaze, tiles shown and units received, every 67 ms) showed four habits:

1. A head drifted steadily toward a tile while the link had room, and the chain began too late. Then the old keyframe went,
   and 100 ms later the new one.
2. The margin was as wide above and below the focus as beside it, and included tiles that could only ever give it a sliver.
3. After a fall from the top level to the middle, every tile's chain was due at once, just when the buffer was used up.
4. A sharp frame was in hand, and soft ones were shown until its time came.

### The design

- **Distance is how far the head must turn for a tile to matter:** to cover 3% of the focus, a nod counting about twice
  (`Nearby::turn_deg`).
- **Each tile gets a period.** That distance closes as forecast, and by 19 degrees a second and a fifth of the head's speed
  besides (`feed/rank.rs`). The margin is whatever may be needed within 0.9 s. A tile is entered at the frame that is needed.
  If that has yet to be captured, its layer-0 frames go, unless the cache expects a keyframe first. Frames before and after the
  period go last.
- **A tile changes level at a keyframe** (`feed/entry.rs`). It stays on its higher track while that costs less than the chain
  into the lower, so the chains of a focus are spread over a second.
- **The viewer leaps.** A sharp frame that is due within 135 ms is shown at once in place of soft ones, and stands until its
  time. Leaps and holds share one allowance of 4% of the frames. The relay picks the frame that can be *shown* soonest.
- **The viewport's tiles wait by how little of them shows.** That alone took its coverage on 12x6 from 90.5% to 92.6%.

### What each part is worth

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

### What failed

| Idea | Result |
|---|---|
| When the link is short, send even frames first and let the viewer skip the odd | 3.61 against 2.62. Frames were skipped so often that the allowance was gone when it was needed |
| Keyframes on multiples of four, so that all tiles share their layer-0 frames | Worse, by five standard errors: they come in bunches |
| A leap that shortens the delay, which then grows back | A little worse, and it leaves less in hand when a relay dies |
| Saving up for six holds, not three | Nothing |
| Acceleration in the forecast, again; a pull toward the horizon; allowing for the lag of 10 Hz reports | The search drove each to nothing |
| The viewport's tiles by the later gaze | 92.3% coverage against 92.6%, and no more turns |
| Bursts of 17 ms, or of 34, for 22 | Each costs 0.2 to 0.3 points on mobile |
| Keeping a slow head's plan for 25 ms, to save CPU | 2.60 against 2.55; not worth it |
| Letting the search loose on the viewport's deadline offset | It bought turns with the `sharp` guard (88.7% on 12x6), and was put back |

Two things would gain 0.2 points each on mobile and were left, since they are paid for by the base: its keyframes every 108
frames for 84, which lengthens the chain for joining and rejoining, and a head start of 150 ms for 235.

### What is left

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
