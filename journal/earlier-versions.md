# Earlier versions, and what they measured

## Side by side

Turns sharp within 150 ms, and the cost of `capacity`, by `bench`: the worst of three seeds. `scripts/figures.py` copies this table into
[the page of figures](../docs/figures.md).

| | 8a60bcb | First version |
|---|---|---|
| steady | 99.8% | 99.7% |
| swing | 99.2% | 98.4% |
| mobile | 95.4% | 92.9% |
| snap | 99.7% | 92.6% |
| storm | 97.2% | 94.7% |
| failover | 98.8% | |
| Viewers a core | 435 | 317 |
| Gbit/s a core | 4.96 | 3.56 |

The turns of 8a60bcb were taken a few commits before it, at ec05d95, on seeds 901 to 903 and on the traces that were kept out of its tuning.
Its cost was taken on a 32-core AMD EPYC, and the first version's on a Xeon.
`git show 8a60bcb:docs/performance.md` has all its figures. It earned part of them by holding the whole picture still and by fitting the
benchmark's own curve: see [the second measure](judge.md#the-second-measure-for-the-eye-on-links-as-people-have-them) and [the planner](planner.md).

## The first version

Commit **b7740d5** is the first that ran `sim` and `bench` from end to end, and everything later is measured against it.
It already had chains from the cache, the 270 ms playout and rate control from arrival times, with constants set by hand,
a keyframe every 32 frames, and every packet passing through quinn.

Measured by `bench`, worst of seeds 271 to 273. No run had a violation.
Six were void on busy hosts, and were run again on a quiet one.

| | steady | swing | mobile | snap | storm |
|---|---|---|---|---|---|
| Turns sharp within 150 ms | 99.7% | 98.4% | 92.9% | 92.6% | 94.7% |
| p99, ms | 7 | 295 | 791 | 261 | 513 |

82.6% of storm turns were in time. One mobile run missed the `sharp` guard by a tenth of a point. Earlier, on other seeds,
one storm run had a freeze of 572 ms.

On `capacity`, on a quiet 32-core Xeon VM: 3.56, 3.82 and 3.63 Gbit/s a core, or 317 to 334 viewers, in 119 MiB at most.

It was run again on seeds 9901 to 9903, six scenarios at a time on 32 cores. That was too many for it: 22 of 30 runs were void, among them all of `swing`, its variants,
`snap`, `storm` and `failover`, and one of `mobile`. [The figures](../docs/figures.md) have the others. Its runs of `far` and `cliffs` all had freezes, and failed most guards.

To measure it again, build that commit and run its `panorelay bench`.

**What surprised us.** The model behind the design had promised 92% on swing. We think most of the difference is the longer
playout delay, the holding of a sharp picture, and the margin around the focus: see [The first](earlier-planners.md#the-first-what-goes-in-the-next-burst).

## After the second measure

These are of commit c2d6ea8, by `panorelay bench`: real relay processes,
sockets and encryption on loopback, on a quiet 32-core AMD EPYC VM, with up to three scenarios at a time. The camera is the
synthetic one, with 8K's bitrates; `docs/picture.md` of that commit has real pictures. Each cell is the **worst of seeds 4101 to 4103**.
The seeds were new, but [about two thirds of the head traces were used in tuning](planner.md#on-heads-that-no-tuning-saw).

**No run broke a promise, and none was void.** Targets are in brackets, and **misses are bold**.

Fixes to congestion control followed. Three scenarios were run again after them, at ebae209 and on the same seeds: swing had 98.0%,
mobile 93.7% and far 80.1%, with no violation, and with far's `join` failing on all three.

### Turns

The share of turns that are sharp within 150 ms. The goal is 99% everywhere. Every guard holds in these runs.

| Scenario | All turns | p99, ms | Large turns | Storm turns | Flicker a minute | Bare | Stall, ms a minute |
|---|---|---|---|---|---|---|---|
| steady | 99.8% (99.5) | 0 | 99.3% (99) | | 0.8 (3) | **0.56%** (0.5) | 0 |
| swing | **97.9%** (99) | 376 | **94.8%** (97) | | 2.7 (4) | **1.22%** (1.2) | 4 |
| mobile | **92.8%** (97) | 807 | **85.2%** (93) | | 13.3 (15) | **3.5%** (3) | 12 |
| snap | **92.3%** (95) | 824 | 92.3% | | 0.6 (2) | 3.6% (5) | 0 |
| hands | 98.4% | 168 | 98.0% | | 0.5 (2) | 1.9% | 0 |
| storm | **94.6%** (97) | 541 | 89.8% | **85.8%** (95) | 2.3 (4) | 1.8% | 3 |
| look-here | 97.6% | 476 | 97.2% | **98.4%** (99) | 2.5 | 1.4% | 4 |
| failover | **95.1%** (98) | 533 | 82.0% | **0.9%** (85) | 5.4 | 1.8% | 5 |

- In `hands`, headsets have 97.4% (92), drags 98.4% (85) and flings 99.3% (92).
- In `failover` the storm comes at the moment that the ingest is killed, and almost none of its turns is in time. The picture
  does go on: the longest freeze at any fault was 184 ms, and the worst viewer stalled for 163 ms (400).
- Commit 8a60bcb had higher figures on links that swing, and earned part of them by holding the whole picture still and by
  fitting the benchmark's own curve. [planner.md](planner.md) says what replaced that.

**Swing with one thing changed**, by `sim`. The target is 96% with every guard holding.

| Change | All turns | Guards that fail |
|---|---|---|
| A cube | 97.7% | |
| A view of 30 by 20 degrees | 97.5% | |
| Gaze at 10 Hz | 96.7% | |
| A view of 45 by 80 degrees | **93.3%** | `sacrifice` on one seed (98.97%) |
| 12x6 tiles | **90.9%** | `sharp` on one seed (89.7% above the base) |
| `still` footage | **90.1%** | |
| 15 frames/s | **84.4%** | `sharp` (91%) and `quality` (49%) on all |

### Hard networks

| Scenario | Turns, by cohort | Flicker | Bare | Also | Guards that fail |
|---|---|---|---|---|---|
| site | Uplink of 20 Mbit/s 99.6%, of 50 98.9%, of 80 98.6% (97); carried 98.6% (93) | 2.0 | 0.7% | `saving` holds | None |
| rough | Shared by eight 96.5%, by three 95.2%, policed 99.8%, rerouted 98.7%, radio **92.2%** (94) | 4.4 | 1.2% | Congestion loss 0.1% (3); least share **67%** (70) | None |
| far | **80.6%** (85) | 9.3 | 4.5% | Stall 204 ms a minute | **`sharp`** (89.4%) on all seeds; **`join`** (1,540 ms) on two |
| crowd | 43% of all; no target | **8.2** (6) | 1.2% | 258 admitted (200) and 682 refused; the viewport stays above the base | **`sharp`** (the focus, 61%) and **`quality`** (45%) on all seeds |

In `site` a turn is owed only the level that the camera's uplink carries over the whole sphere: at 20 Mbit/s, the low one.

### Delay

Glass to glass, in Chromium at commit c2eb196, the median is 193 ms (200), and 109 ms (120) when the page asks for the shortest delay. That is on
a clean link of 10 Mbit/s and a 40 ms round trip; `docs/browser.md` of that commit has the runs. A link that swings keeps a longer buffer.

### Viewers for each core

`capacity`, alone on the machine, alternating with commit 8a60bcb. A viewer was to cost at most 10% more than there: **that is missed**.

| Seed | Viewers a core | Gbit/s a core | At 8a60bcb | More CPU for a viewer |
|---|---|---|---|---|
| 4101 | 390 | 4.09 | 435 and 4.96 | **12%** |
| 4102 | 383 | 4.05 | 435 and 5.01 | **14%** |
| 4103 | 377 | 4.07 | 464 and 5.45 | **23%** |

`docs/cost.md` of that commit (memory, shards, small calls) and `docs/scale.md` of that commit (many machines) were measured on earlier versions.
