# The judge, and what it measures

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

## The second measure: for the eye, on links as people have them

The first measure gave every camera 150 Mbit/s and every viewer a link of its own, and called a picture frozen only from 183 ms. The code grew to fit it:
playout stopped the sphere for up to 168 ms, many times a minute, and nothing counted that. The second adds what a person sees (stall, flicker, the bare share, age)
and the links that people have. Its first run of `scenarios/rough.toml` in `sim`, on the code of 8a60bcb:

| Links | Turns in 150 ms | Stall, ms a minute | Dropped by queues and policers |
|---|---|---|---|
| Eight on one | 45% | 10,648 | 12% |
| Three on one | 59% | 4,639 | 5% |
| Policed | 47% | 1,976 | 33% |
| Rerouted | 77% | 308 | 0% |
| Radio | 85% | 2,086 | 5% |

### Choices

- **A shared queue sees packets in order of time.** Both drivers let a viewer run ahead of the others, so a queue behind a lock would have depended on
  who ran first. `sim` takes a shared link's packets through its bottleneck before the viewers run. `bench` keeps its viewers on one thread, and admits each packet as it is read.
- **A policer comes before its line.** The other way round, a burst over 100 Mbit/s would queue, and a policer is a link that does not.
- **Evenness of age is taken from capture to display, with propagation.** That is what the eye sees. Less propagation, a change of route would count as judder when the picture stayed even.
- **Each viewer with a field of view of its own gets its own geometry.** Rounding views into classes would save the judge some time, and move the edge of the viewport.
- **A waiver is a share of the time.** A guard that is waived for most of a run is still judged on the rest, and the report says both.
- **Old seeds mean what they meant.** Each new draw comes after the old ones, or from a stream of its own.

### A third of the simulator's CPU was spinning

We guessed at page faults from the history. `perf` showed idle workers yielding: every 2 ms of virtual time all threads meet, and 400 viewers cannot keep 32 busy.
14 s of `swing.toml` on a busy 32-core AMD EPYC:

| Threads | Wall, s | CPU, s |
|---|---|---|
| 32 | 9.0 | 34.6 |
| 4 | 8.6 | 14.4 |
| 1 | 11.7 | 11.7 |

`sim` now takes one thread for each 100 viewers.
