# Scheduling: what goes in the next burst

**Problem.** A cold tile costs half a second of its own bytes, the link has about 30% to spare, and its rate changes
under us. Something must decide, 30 to 60 times a second, which few kilobytes are worth most.

This is the first design. [when-a-tile-is-needed.md](when-a-tile-is-needed.md) has what was changed since: the margin, where a
tile is entered, and the constants.

## The design

- **The viewer plays out 270 ms late, and tells the relay when each frame is due.** The relay then has eight frames in
  its cache that the viewer has not shown. A turn does not pay for that delay, since the chain is only needed up to the
  frame about to be shown. What the delay buys is a buffer against a falling link, and sight of coming keyframes.
- **One ranking.** Every wanted track is ranked by the deadline of its next unit plus a *patience* that stands for its
  worth: none for the focus, 70 ms and up for the margin, more for the rest of the view. The base has a head start.
- **The focus is entered at one frame.** It is sharp only when all its tiles are, so the relay looks for the first
  frame whose chains can *all* arrive in time, and sends nothing for earlier ones. A chain that a keyframe is about to
  replace is thereby given up.
- **The level follows the least rate of the last 800 ms.** After a rise the old level stays first while the new one is
  fetched behind it. While the level is high, the low level's keyframes and long steps are sent in idle time.
- **The viewer holds a sharp picture** for up to 135 ms rather than flash a soft tile, within 4% of its frames, and shows
  the next frame early if that sharpens the focus.
- **When the base stops, its last two frames are spread out** in the same way, which adds up to 270 ms before the picture stands.
- **Fast turns are fitted to a minimum-jerk curve.** Distance × acceleration / speed² depends only on how far along
  the movement is, so three samples give its end, about 90 ms into a 240 ms turn.

## What each part is worth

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

## How the constants were found

By hand first, which already gave 98.9% on swing, 96.4% on mobile and 94.7% on snap. Then four rounds of about 700 to
1,600 simulations each moved all 45 constants at once, in mirrored random pairs on the same seed, and a regression
said which way each should go. They used half of the head traces and three of the five link traces, and new seeds.
It took snap to 99.8% (mostly by keyframe spacing and the base's head start) and mobile to 97.5%, and did nothing for
swing. Most constants hardly matter.

The search was worth more as a test. 8 of its last 1,610 runs froze for over 500 ms *with no fault at all*: after a deep
fall the viewer doubted its edge, and the standby started at the rate from before the fall and overran the link. No
single run of the scenarios had shown it.

## What failed

- **A low level first, then the right one.** Sending the warm fallback for the frames before a chain lands lost turns
  on every scenario: the search pushed its patience from -100 to +224 ms, where it never runs.
- **Acceleration in the forecast.** A linear fit to the traces cut the error at 230 ms by a tenth. It gained nothing in
  turns, and on snap it sent chains for tiles that the head flew past.
- **A middle-level fallback** beside the low one: no gain, more bytes.
- **Slices of 8 ms for the rate estimate.** Jitter made a steady link dip a level now and then. A cumulative test
  replaced them.
- **Fine grids.** On 12x6 the focus can fill the link at the top level, and a moving head left the edge of the viewport
  on the base 13% of the time. I guessed that the plan's budget was the cause, and was wrong: it was the order of
  sending. A feedback loop that favoured the edge after it had been bare gave 92.0% of turns for 92% of coverage. A
  fixed shorter patience for smaller tiles gave 94.6% for 91.6%, and stayed.
  Shortening it on 8x4 as well then cost a third of a point on steady, which I noticed only because the first version
  beat the last one there. The patience now goes with a tile's area, and the top level's keyframes are a little rarer.
- **Holding the first guess against the link.** For 800 ms after a join or a failover the level followed the guess.
  Leaving it out of the least rate took viewers who stay 8 s from 95.6% to 97.9%.
- **Sending the base's long steps twice** on paths of 250 to 300 ms with 1 to 3% loss: 16 and 4 freezes for 22 and 6. Not kept.
- **Showing the first chain as it came.** It made the first picture 260 ms sooner at p99, but over a second old.

## What is left

On swing about three quarters of the late turns are near a fall of the link: a round trip of top-level tiles is
already in the queue, and cannot be taken back. On mobile most are on links too thin for the base and the focus.
Resting between frames while the head is slow halves the relay's bursts, and costs about 0.1 point on swing.
