# One planner: worth against bytes

**Problem.** The planner of [The second](earlier-planners.md#the-second-by-when-a-tile-is-needed) chose the focus's level by the judge's own
formula, from nominal rates, and then patched it: a margin, a fallback, a rising level, spare levels. It had some sixty constants,
fitted by a search. Its predictor fitted the curve that the benchmark's heads follow. Without the playout's holds it flickered 7 to
29 times a minute, and on real pictures it left up to 69% of the view at the base, since it knew neither what a track cost nor what
it gave. Its geometry was a table that took 8 ms to build for each new field of view.

## The design

Each step is one file under `crates/relay/src/feed/`.

1. **`plan/predict.rs`: three estimates, each with a spread.** The velocity dies away exponentially: in 750 ms for a slow head,
   and within 70 degrees for a fast one. Once a movement brakes, what is left is the lesser of its
   stopping distance and the mirror of its first half. No curve is assumed. A viewer that animates its view names the stop.
2. **`plan/attention.rs`: no table.** A tile is a few weighted points. The viewport and the focus are laid over them with edges as
   soft as the spread, which gives each tile's share of the view and the chance that it is looked at. Any field of view costs the
   same few microseconds.
3. **`plan/offers.rs`** reads each track's bitrate, error and size from the catalog, and leaves out what the camera does not send
   or the window cannot show. Where the camera gives no errors, they fall by 2 dB for each doubling of the bitrate.
4. **`plan/knapsack.rs`** raises tiles one level at a time, by error saved for each bit, within the link and the decoder. The
   focus rises together. A level that a tile has counts double, and may fill the link by a tenth more.
5. **`plan/request.rs`** turns worth into an offset on the deadline: 60 ms for each halving.
6. **`booking/` and `timeline.rs`** admit frames in that order against the bytes that the link carries by each deadline. What
   would be late is not sent, and a tile is entered only at a frame from which all later ones fit.

## What is kept of the old rule

**The focus has one level, chosen from the link and not from the tiles that happen to be in it.** It is the highest at which the
widest focus on the horizon, at its *measured* bitrates and with some of the viewport around it, fits 85% of the link. That is near
the judge's formula, and for a reason: a level that fits four tiles and not six has to be given up in mid-turn.

It is also where most of what is still missed comes from. A track's true rate is 0.75 to 1.2 times its nominal one, so no fill
agrees with the judge on all footage. Too high a level makes many turns late on links near the threshold; too low a level
makes them all late. Percent of turns late, at a fill of 0.82 and of 0.87: `swing` 1.5 and 1.1, a view of 45 by 80 degrees 3.3
and 5.1, 15 frames/s 14 and 10. With the judge's nominal rates put back, `swing` gained a third of a point and `still` halved its
late turns. That was not kept: real cameras have no nominal rates.

## What each part is worth

Figures are from `panorelay sim`, on the scenarios cut down to one call of 40 to 100 viewers for 36 s, with two thirds of the head
traces. A cell has 400 to 1,500 turns, so a fifth of it is noise. They were taken as the design grew, so compare only within a row.

| Change | Percent of turns late | Flicker a minute |
|---|---|---|
| The old planner with a plain playout, and the first new one: `swing` | 1.0 and 3.5 | 10.6 and 5.4 |
| A lower level that is warm bridges the wait for a tile's own; the base's head start is 150 ms for 235, and it is booked by its deadlines; the fill is counted as above | 2.4 to 1.1 | 4.1 to 2.6 |
| No admission, only the order of sending: `still`; a view of 45 by 80 | 4.5 to 5.9; 3.4 to 4.3 | 5.0 to 5.9; 3.4 to 4.2 |
| No low level kept ready on unsteady links: `swing`; `mobile` | 2.4 to 3.0; 4.0 to 4.8 | the same |
| That low level goes before optional frames, and a tile leaves a higher level if 100 ms of it cost more than the chain: `swing`, four seeds | 1.45 to 1.2 | 2.4 to 2.3 |
| A movement that gathers speed is expected to go farther: `snap` | 2.9 to 1.7 | |
| A viewer counts on 65% of its share of a short relay, not 80%: `crowd` | | 10.5 to 6.1 |

The viewport's cover and the focus trade against each other. Counting a share of the viewport double, with a deadline offset of 45 ms,
halves the bare share (`steady` 0.9 to 0.4%, `snap` 3.6 to 1.8%) and makes a third more turns late. Sending tiles from a chance of 6%,
not 10%, took `steady` from 0.7 to 0.4% for 3% more bytes and no turns, and was kept.

Most other constants hardly matter. Halving or doubling the horizon, the spreads, the damping or the deadline offset moved the mean of five
scenarios by under a tenth of itself.

## On heads that no tuning saw

The published scenarios by `panorelay sim SCENARIO --traces DIR --seed N`, on a third of the head traces that was kept aside. The
first five rows are the worst of seeds 101 to 103, and the others seed 101. No promise was broken.

| | Turns within 150 ms | Large turns | Flicker | Bare |
|---|---|---|---|---|
| `steady` | 99.6% | 99.0% | 0.8 | 0.5% |
| `swing` | 98.1% | 95.1% | 2.4 | 1.0% |
| `mobile` | 95.4% | 90.5% | 12.1 | 2.9% |
| `snap` | 95.5% | | 0.3 | 3.4% |
| `hands`, the worst cohort | 98.0% | | 0.4 | 1.8% |
| `storm` | 95.0%; storm turns 88% | | 2.6 | 1.9% |
| `failover` | 95.2%; storm turns 1% | | 5.5 | 1.6% |
| `crowd` | | | 6.1 | 1.0% |

`swing` with one change: a cube 97.0%, gaze at 10 Hz 96.9%, a view of 30 by 20 degrees 96.8%, of 45 by 80 93.7%, 12x6 91.3%,
`still` 90.5%, and 15 frames/s 85.2%. Only the last fails guards: `sharp`, `fair` and `quality`.

## What failed

| Idea | Result |
|---|---|
| A second, higher level for the focus where it just fits, sent with less urgency | Flicker rose from 2.4 to 4.0 on `swing` and from 2.0 to 5.4 in a narrow view, for no turns. A link that is full of a level cannot also enter it |
| Following a rise of the link at once | `mobile` went from 4.2 to 7.1% late. Its rises seldom last |
| Counting frames that have yet to be captured on the timeline | Flicker doubled on `steady`: tiles fell for a shortage that never came |
| Entering the focus tile by tile when all of it cannot be in time | Nothing |
| The low level first whenever it costs under half of the tile's own | `snap` went from 4.7 to 22% late. It now goes first only under a fifth |
| Treating tiles near the rim of a narrow view as if they were in it | The `sacrifice` guard fell from 98.9 to 97.8%: more tiles outside had a high level when one inside lost a frame. The rim is now traced exactly, and what is outside it gets the low level while the view rests |

**A wrong guess:** that an exact feasibility test would win turns by itself. It won flicker. Turns are lost where the link is
simply full, and what helped there was to have a cheaper level in hand.

## Real pictures

The rules above, on footage, lost half of the possible gain: +2.0 dB on the hall and +0.3 on the tripod, with 3 and 12% of the
view bare. They raise the focus first. But a real base is 10 dB below the low level, and each further level only 5 or 6 above
the last. Where the catalog has errors, the same knapsack is therefore given other weights. Gains are over the H.264 rival
(`picture.toml`, `picture-2k.toml`), from 48 to 96 viewers and one seed each.

| Change | What it did |
|---|---|
| Every tile is an item, weighed also under a lens that is 30 degrees unsure. Tiles out of view get only their lowest temporal layer, and hold the room for turns | Hall +3.1, tripod +2.9 |
| The link is filled to 90%, not 70 or 80 | Hall +0.7 and +0.3. Filling all of it gained 0.2 more, and cost turns |
| A tile is sent whole once 1.5% of it is expected in view, not 5% | +0.4 to +0.7. At 15% it lost 0.6 to 1.4: one sliver of the base has more error than the rest of a view at the top level |
| The focus has a floor, up to the middle level | +1.1 at the second link of the hall. Letting it take half of the link, not 40%, gained 0.7 more there and cost turns. With a floor at the top level the tripod's 5th percentile fell by 4 dB |
| No level whose keyframe takes over 130 ms of the link | Tripod's flicker at the thinnest link 22 to 9. At 100 ms it cost 0.6 dB more |
| Decoders go to the tiles with the most error to lose, and the viewer draws only as many | `decoders = 8` costs 0.3 to 0.4 dB, not 0.7 to 1.7 |

Weighing the focus more (three times the viewport) gained 0.2 dB on the hall and lost up to 9 points of turns: the tiles beside the focus
fell to the low level, and then were turned to. A ladder of 5, 12 and 36 Mbit/s was no better than 5, 15 and 45 over eight links from 3 to 25.

Two faults were the encoder's. On still footage every tile's keyframe fell within 30 frames of each 128, as the longest interval kept the
phases of the first group. And the low level, given its whole bitrate, had keyframes of 9 kB: 210 ms of the thinnest link, so the base showed
at each. Still tiles now take turns over the whole interval, and each level has a finest quantiser. The tripod's 5th percentile
rose from -3.1 dB to 0, and its flicker fell from 13 to 8. A low level that is cheaper still (quantiser 42) lost 0.7 dB.

A fragment's header was 16 to 18 bytes, a tenth of the thinnest link, where most units have under 100. It is now 7 for a whole unit of the same frame as the one before.

## One rule for both kinds of track

Those weights grew into a second mode that shared little with the first: its own steps, its own requests and its own cap on tiles out of
view. A gain in one never reached the other, and the synthetic scenarios measured a planner that no real camera used. They are now one
path, and differ in the five `Weights` of `plan/situation.rs`. Percent of turns late, by `panorelay sim` on one seed, before and after:

| `steady` | `swing` | `mobile` | `snap` | `hands` | 12x6 | `still` | 45 by 80 | 15 frames/s |
|---|---|---|---|---|---|---|---|---|
| 0.4, 0.2 | 1.6, 1.5 | 4.6, 3.4 to 4.5 | 4.1, 2.3 | 1.8, 0.6 | 8.8, 6.3 | 10.9, 7.3 | 7.6, 5.8 | 16, 19 |

Seeds differ by more than some of these steps: `swing` has 1.5 on one and 2.1 on the next. What made the gains:

- **A small tile of the focus is worth as much as a large one,** since the focus is as sharp as its softest part: 15% fewer late turns.
- **No tile is entered at a lower level only to bridge the wait for its own.** That second chain made 30 to 50% more of `snap`'s turns late.
  Its bare share rose from 3.5 to 4.3% with these changes.
- **On a link that the focus's level fills, a turn falls back one level** if its chains cannot all be in time. A threshold on the bandwidth
  for the same purpose was a cliff: 22% late at 15 frames/s.
- **A level must pay for its keyframe within a second,** and an entry waits longer for a keyframe the less it is worth.
- **A tile is entered at its planned level only on a link that has not lately fallen.** Real cameras had that rule on all links. On
  `mobile` it doubled the late turns, 3.7 to 7.5%, which nobody could see while the modes were apart.

These gained nothing beyond the noise: parity always on, or whenever a unit is urgent; more worth for the low level that is kept ready; sending
the low level beside the higher one; leaving a higher level at once when the link falls; holding a level down after a fall; and a
shorter head start for the base, which also doubled `stall`. With no packet loss at all, few turns were saved. A playout delay longer by
100 ms gave `swing` 1.0 and `mobile` 3.2, but puts a conversation beyond ITU-T G.114, and breaks the `age` guard.

## Each mechanism switched off

Percent of turns late, on the large call of each scenario, as the mean of two seeds. A tenth of a figure is noise.

| Switched off | `swing` | `mobile` | `snap` | |
|---|---|---|---|---|
| Nothing | 1.6 | 4.6 | 2.1 | |
| A nod goes less far than a turn | 1.65 | 4.6 | 2.15 | **Removed** |
| A movement that gathers speed goes farther | 1.45 | 4.55 | 2.15 | **Removed.** Nothing on `hands`, `storm` or the variants either |
| The filter for a sensor's noise | 1.5 | 4.55 | 2.05 | Kept: a noisier sensor than these would never count as resting |
| A viewer who has turned fast may do so again | 1.5 | 4.9 | 2.5 | |
| Braking mirrors the turn's first half | 1.55 | 4.65 | 2.75 | |
| An unsure forecast needs a larger share to count as looking | 1.8 | 5.05 | 7.95 | |
| After a rise the former level still goes first | 1.6 | 7.4 | 2.15 | |
| A turn falls back one level | 1.45 | 4.7 | 2.1 | `still` 5.9 to 8.6, 12x6 6.8 to 7.9 |
| A tile stays on a lower level until its own is entered | 1.65 | 5.05 | 1.95 | |
| A tile stays on a higher level until a keyframe | 2.05 | 5.2 | 2.1 | |
| The lower level is prefetched meanwhile | 1.65 | 4.9 | 2.4 | |
| A level in a resting view counts double | 1.55 | 4.95 | 2.3 | |

## Storms: learning from the other viewers

A turn's own end is clear about 100 ms before it stops, and five chains need 240 to 360 ms of a link that their level only just fits.
But people react at different speeds, so the quickest show the target to the rest (`plan/common_target.rs`). Once four fast turns in a row
on one shard end within 20 degrees, a fast turn toward that place is expected to stop there. No gaze leaves its relay.
`storm`, cut to 200 viewers on three shards, percent of the storm's turns in time on seeds 1 to 3:

| | Storm turns | Elsewhere |
|---|---|---|
| Each viewer alone | 89.1, 89.8, 88.2 | `snap` 98.5 |
| Two of the last four agree | 91.9, 91.5 | Turns outside the storms got worse: 93.2% of all, against 94.3 |
| Three of the last four | 91.4, 92.0, 90.6 | `snap` 98.1: they agree by chance |
| **Four in a row, and only for fast turns** | 91.8, 91.0, 91.0 | `snap` 98.6 |

Viewers at rest do not fetch the target, since nothing says that they will turn.

## What is left

- **Deep falls.** From 20 Mbit/s to 4, what is in flight fills the link's 200 ms queue within an RTT and 20 ms, before any feedback can
  arrive. That and the chains into the lower level after it are 60% of the late turns on `swing`.
- **Links of 3 Mbit/s.** The base, five low tiles and a turn's chains take all of one. Half of `mobile`'s late turns are on a link too
  thin for the focus at that moment.
- **Links that the focus fills.** On 12x6, on still footage and in a narrow view, the owed level leaves little for entering tiles.
  At 15 frames/s the synthetic source's true rates are a fifth above its nominal ones, so on some links the focus stays a level
  below what the judge asks, and the `sharp`, `fair` and `quality` guards fail. Keyframes half as often gave 11% late, but change the trials' workload.
- **`sacrifice` on phones.** With a view of 50 by 80 degrees on lossy LTE it is 98%, for 99. In half of those frames a tile just beyond the
  view's edge has the focus's level, while one inside has yet to be entered at it; in the rest a tile of the focus is late and one outside has the low level.
  Four stricter caps on tiles outside moved it by under half a point, and giving the low level to all that may be outside made it worse.
