# The judge: its own geometry, and one viewer at a time

**Problem.** Everything is tuned against the judge, so a flattering bug in it would steer the whole project wrong. It
must also be quick enough to run after every experiment, and fit a fleet of 190,000 viewers in memory.

## Independence

It takes from the core only plain types. Tiles are found by other formulas than the relays', and one test holds the two
to the same conventions. A displayed unit counts only if it and its ancestors had arrived with the parent, size and
checksum that the *camera's* log gives, so neither a relay nor the viewer's own assembly is believed.

Its first verdict on `swing`, 98.7% of turns in time where a model of the design had given 92%, looked too good. So
turn-to-sharp was written a second time, in Python and by brute force: unrounded gaze, 4,000 points in the focus, steps
of 1 ms. On simulated histories, seed 1 (`scripts/recount_turns.py OUT`):

| | Turns: judge, recount | Within 150 ms | p99, ms |
|---|---|---|---|
| swing | 5,172, 5,172 | 98.67%, 98.67% | 263, 263 |
| snap | 3,663, 3,663 | 94.73%, 94.76% | 223, 223 |
| mobile | 5,172, 5,172 | 95.24%, 95.26% | 632, 630 |

They differ by at most one turn. The recount has the same author, so it checks the arithmetic and not the reading of
the definitions. Those readings are in `docs/dev/measuring.md`; where there was a choice, the one less kind to the system
was taken. A frozen picture is frozen from its first moment, sharpness cannot begin while the head is fast, and turns
count during faults.

## Geometry

The share of the focus in each tile is needed every 5 ms: 2.4 million times in `swing`.

| Option | |
|---|---|
| Exact areas of spherical polygons | A cone, clipped by a frustum, cut by parallels or by a cube's faces: many cases, each a chance to be wrong unseen. Not built |
| Points, for every step | The recount does this only around turns, and takes 94 CPU-seconds for `swing` |
| **Points, kept for each half degree of gaze** | 987 on a Fibonacci lattice, within 0.4 points of the closed form for a cut cap. 5 CPU-seconds |
| **... and shared between columns** | Turning by whole columns only renames the tiles. Equirectangular grids only |

A lattice misses a tile that the focus only grazes, yet *touching* decides the owed level. So each region also has a
rim of weightless points, drawn just inside it: on 12x6 the cone meets the next row in one point, which must not count.

## Scale

Judging as a run goes would take least memory, but a viewer cannot be judged alone until the end: guards are waived by
the sum of everyone's links, and excused by faults. So each viewer keeps a packed log, about 13 bytes a unit, and is
unpacked, judged and forgotten at the end, on any core. The tallies hold only whole numbers, so they add up to the same
report in any order, and `check` can add the stored tally of the unsampled viewers to what it finds anew.

## What went wrong

- The log kept each entry's time as an unsigned step from the last. The simulator shapes packets ahead of the viewer
  that receives them, so a note about the link could push the next picture up to half a round trip later. It cost `age`
  1 ms at p99 and the longest freeze 3 ms on `swing`. Steps are signed now.
- `freeze`, read to the letter, blamed the relays for a camera that had restarted and was still connecting. Such a
  camera now has the time that a joining viewer has. A viewer's own outage got no such grace.
- The first causes of lateness called every full link "chain bytes". Reading one turn frame by frame showed a relay
  feeding the middle level into 7 Mbit/s where only the low was owed. That is its own cause now: 8 of those 21 turns.
