# Turns: what is kept ready for a fall, and for a change of relay

**Problem.** After [the crowd's votes](turns-by-votes.md), 5.3% of a storm's turns were late on the worst seed, and 13.3% if a relay died in it. So were 21% on phones and 5.4% with 12x6 tiles.
Those two also showed the base beside the focus too often for `sharp`. Egress had grown by 9 to 24%.

**Method.** All figures are simulated, on scenarios cut to 60 to 250 viewers. Recorded heads start a clock every 6 degrees, except in storms. About 90 changes were tried, in 11 two-level designs of 12 to 48 runs.
An effect is that of one change by itself, as a share of the late turns. Columns of the designs that changed nothing showed up to 1.5% on phones, 2.5% on 12x6, and 5% on `swing` and in storms.
*Uncovered* is the time for which over a tenth of the viewport shows the base. `sharp` allows 10%.

## Where the late turns came from

| Case | Finding |
|---|---|
| `swing` | 24 of 29 followed a fall. Low chains were kept short only once a link had fallen, so its first fall found none, nor did the first after a change of relay |
| A storm | Of 10 late turns that we read, 6 met a fall of the link within 0.4 s, with the link full of chains |
| A storm in which a relay dies | The standby's base came about 130 ms after the death, and its first tile 60 to 120 ms after that. Tiles waited until the viewer had shown the base, in case others shared the link |
| 12x6 tiles | 34 of 52 followed a fall. 30 were owed the middle level, for which low chains are no help |
| Phones | Of 319, 44% lacked a keyframe that was over a second old, 19% a newer one, and 38% had it. 41% waited for a tile of a polar row. Keyframes were 44% of all bytes, and the top level half |

## Kept

| Change | Late turns | Otherwise |
|---|---|---|
| A standby sends tiles at once if the viewer's tracks took over half of its link | A storm with a death, 13.1 to 12.0% | The turns that stay late are sharp 30 to 100 ms sooner |
| The focus's low chains are kept short for a link's first 20 s too | `swing` -16%, 12x6 -3%, storms none | Flicker -7%. These figures are for treating a new link as unsteady in every way, which cost real footage 0.3 dB on steady links. Only the chains were kept |
| The middle level is kept ready in place of the low one, if its focus fits a fifth of the link | 12x6 -7% | Uncovered -8%, egress +2% |
| No such chains where keyframes last long | Phones -1% and -5% | Egress -3% |
| A lower level goes on for 90 ms after a higher one should have begun | `swing` -5 and -8%, `mobile` and storms -3%, 12x6 +2% | |
| The top level leaves room for 0.4 entries a second into each tile, not 0.22 | Phones and `mobile` -3%, 12x6 none | Uncovered -10% on phones and -5% on 12x6, where the focus is soft 16% more of the time |
| In a narrow view, cover is worth 0.42 and not 0.25 | Phones +2.5% | Uncovered -12% |

These rules were removed, since they earned nothing.

| Rule | Without it |
|---|---|
| Tiles out of view count at 70% of their bitrate, and headers are added to those in view | On real footage, egress -3.6% and viewport PSNR -0.05 dB |
| A rise goes by the least bandwidth since the last plan | `swing` -1%, `mobile` +2% |
| A turn is taken to end at the crowd's target only if its own forecast agrees | Storms -6% |

We also removed a jumpy viewer's prefetch of chains all along the horizon, for 2% of `snap`'s egress and no turns. **That was wrong, and it is back.** From a camera with a short uplink,
tiles outside the view then outshone the focus in up to 1.1% of frames, and not 0.2%. None of our scenarios had such a camera, and a test caught it.

## Together

| Before, after | Late, % | Uncovered, % | Flicker | Egress, Gbit |
|---|---|---|---|---|
| `swing`, six seeds | 1.32, 1.15 | 1.6, 1.6 | 2.3, 2.2 | 46.7, 46.9 |
| `mobile`, two | 2.5, 2.3 | 2.3, 2.1 | 7.4, 7.1 | 26.2, 26.2 |
| Storms, two | 3.3, 3.1 | 3.0, 3.0 | 2.1, 2.1 | 38.9, 38.7 |
| A storm with a death, three | 13.1, 12.5 | 2.2, 2.0 | 2.3, 2.3 | 20.2, 20.4 |
| 12x6 tiles, two | 3.7, 3.6 | 10.1, 8.8 | 3.3, 3.1 | 34.4, 35.2 |
| Phones, two | 18.1, 17.0 | 13.2, 10.0 | 7.1, 7.0 | 36.4, 35.3 |
| A mixture that no tuning saw, two | 5.6, 5.5 | | 3.0, 2.7 | 56.5, 58.3 |

The mixture has a 9x6 cube, phones on a fixed camera, drags, and a relay's death. Its bare share fell from 2.0 to 1.7%. The hall and the tripod at 2K lost 0.02 and 0.03 dB, for 3% less egress.
These runs also had the lead for a lower level, below, and lacked the jumpy viewer's prefetch. All but the first and last had `focus_fill` at 0.712. [Figures](earlier-versions.md#release-03-by-real-processes) has the final code on real processes.

**The gain is small, and egress did not fall:** what the removed rules saved went to the fallback levels. On real processes and three fresh seeds, `sharp` still failed on all with 12x6 tiles,
where 06bdbae holds it, and on one with phones. Cover that is worth 0.35, with other changes, had left 12x6 uncovered for only 6.9% of the time. We gave that up for its late turns, which rose by a quarter there and on `mobile`.

## Dropped

| Idea | Result |
|---|---|
| Long-lived keyframes go far sooner. We had taken the phones' missing keyframes for a fault of order | Phones +1%, and uncovered +45%. Their links are simply full |
| Keyframes ranked by worth for each byte, or by the levels that the focus has lately had; keyframes of the level above | Phones +3%, +2%; none |
| A tile whose middle keyframe is held skips the low level | None |
| `focus_fill` of 0.705 to 0.712, not 0.725 | 12x6 -9%, but `swing` +14% |
| The focus's level by measured bitrates, as well as declared ones | 12x6 +4%, `swing` -2% |
| Cover is worth 0.29 in any view | Uncovered -10% on 12x6, and late turns +7% |
| A rise is urgent after 300 ms, not 400; or must last 600 ms first | `mobile` +6%, though 200 ms gained on `swing`; `swing` +50% |
| A lower level's frames lead the higher one's chain by 60 ms | Between -2 and +4% |
| Parity during fast turns | Storms +7% |
| The crowd's target is more urgent, or less; believed sooner | Storms +13%, +7%; -4 to -12%, but uncovered +6% |
| No keyframes of the focus's level ahead, on moving footage and for calm heads | **Egress -5%,** and none on `swing`. But `mobile` +6%, storms +5% and flicker up to +11% |
| No limit on the time that a level's keyframe takes | No loss on two H.264 clips at 2K. It stays, since AV1 and 8K were not tried |
| **An edge is doubted after 45 ms of silence, not 70** | A storm with a death, 12.5 to 10.2% |

The last is the largest gain that we found. But a storm is also when a relay is busiest, and a pause of 25 ms would then have all its viewers ask a second relay at once.
The simulator's relays never pause for lack of CPU, so it cannot price that. Credit for a tile's half-sent keyframe was not built. By arithmetic it saves 10 to 15 ms, of the 25 to 70 that most of those turns still lack.

## Designs for a cheaper way into a tile

| Design | State | By itself |
|---|---|---|
| Long-lived keyframes, sent ahead on still footage | [Kept](refresh-frames.md#long-lived-keyframes-on-still-footage-chosen) | Snap turns in time, 39 to 83% |
| Chains of two to four units | [Built in 1c483c6f, and lost](refresh-frames.md#on-the-whole-sphere) | 71 to 85%, for 2.2 dB |
| The crowd and the pointer as a forecast | [Kept](turns-by-forecast.md#the-crowd-and-the-pointer) | A storm's late turns, 8.8 to 6.1%; with a pointer, 7.7 to 3.5% |
| A learned forecast | [Kept](turns-by-forecast.md#a-learned-forecast) | Late snap turns, 1.9 to 0.6% |
| Entry tracks | [Only emulated](refresh-frames.md#entry-tracks-for-a-tour-not-built) | A storm's turns in time, 88 to 94%, for nearly three times the uplink |
