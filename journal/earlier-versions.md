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
`snap`, `storm` and `failover`, and one of `mobile`. [The runs of release 0.3](#release-03-by-real-processes) have the others. Its runs of `far` and `cliffs` all had freezes, and failed most guards.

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

## Release 0.3, by real processes

These are of commit 632afd06, built by `make plain`, on a 32-core AMD EPYC VM. Real relay processes ran on loopback, up to five scenarios at a time, with a synthetic camera at 8K's bitrates and recorded heads and links.
Each ran on three seeds that no tuning used, alternating with the last release, 06bdbae. No run of either was void or broke a promise. The VM's host was busy during the first seed.
The planner's constants were tuned on the same heads and LTE traces. The gaze forecast learned from other videos, watched by half of the same people.

```sh
scripts/turns.py bench --traces DIR --seed 9901 9902 9903 --jobs 4 -- --threads 5
```

### Turns that are sharp within 150 ms

The goal is 99% everywhere. A figure counts only if every guard holds. Columns other than the best seed's give the worst seed.

| Scenario | Worst seed | Best seed | p99, ms | 06bdbae | First version | Guards that fail, and on how many seeds |
| --- | --- | --- | --- | --- | --- | --- |
| `swing`: links that swing from 3 to 25 Mbit/s | **98.3%** | 99.0% | 321 | 97.1% | (98.4%) | |
| That from a fixed camera | **98.3%** | 98.9% | 306 | 90.4% | | |
| That at 15 frames/s | **88.2%** | 91.9% | 1,300 | 80.7% | | `sharp` 1, `join` 1 |
| That with 12x6 tiles | **95.1%** | 95.6% | 790 | 92.3% | | `sharp` 3, which held with 06bdbae |
| `mobile`: LTE | **94.4%** | 96.8% | 725 | 90.9% | 92.1% | |
| `snap`: sudden turns of 70 to 150 degrees | **99.3%** | 99.6% | 141 | 95.2% | (92.6%) | |
| `storm`: everyone turns at once | **96.8%** | 97.8% | 440 | 94.8% | (94.7%) | |
| The turns of the storm itself | **94.8%** | 97.5% | | 88.0% | (82.6%) | |
| `failover`: relays fail, once in a storm | **97.5%** | 98.3% | 430 | 96.4% | | |
| The turns of that storm | **85.2%** | 94.2% | | 79.6% | | |
| `far`: another continent | **86.9%** | 90.7% | 1,220 | 83.1% | 59.6% | `stall` 2 |
| `rough`: eight on one link | **96.1%** | 99.1% | | 71.5% | | `age` 1 |
| Three on one link | **94.6%** | 97.0% | | 80.4% | | |
| A policed link | **99.0%** | 99.5% | | 99.0% | | |
| A route that changes | **97.0%** | 98.8% | | 97.9% | | `fair` 1 |
| Radio | **93.3%** | 94.4% | | 87.5% | | `join` 1 |
| `cliffs`: a shallow buffer | **99.0%** | 100% | | 93.5% | 98.5% | |
| Busy Wi-Fi | **96.4%** | 98.1% | | 31.7% | 59.0% | |
| Both of those | **94.5%** | 97.8% | | 21.6% | 50.9% | |
| A bloated buffer | **94.3%** | 97.9% | | 93.6% | 95.0% | |
| Phones on a slow fixed camera | **80.4%** | 81.8% | | 47.9% | 37.4% | `sharp` 1 |
| `mixed`: uneven calls, cameras, devices and links | **97.0%** | 97.9% | 385 | 90.4% | | |
| Its worst cohort, phones that are flung | **86.5%** | 93.5% | | 79.4% | | `quality` 1, `stall` 1 |

With 12x6 tiles the planner now [covers the viewport sooner](bugs/the-base-showed-beside-the-focus.md) than that commit. In the simulator `sharp` then holds on four seeds of four, and 0.6 points fewer turns are in time.

The first version is b7740d5. It has its own judge, which does not count stalls, and it held a sharp picture still where this one moves on.
Its figures in brackets are from [earlier runs on other seeds](#the-first-version), since those on these seeds were void.

Two baselines were simulated on `swing`, at commit 5fdcc5cd. Entering a tile only at its next keyframe, as other open systems do, gave 62.0%. Sending every tile at the one level that fits gave 3.4%.
On one seed of that commit, `scripts/figures.py` also gave `steady` 99.9%, `hands` 99.4%, `look-here` 97.8%, `site` 98.1% with `join` failing, and `crowd` 60.7% with `sharp` failing.

### What the eye sees, and what it costs

Figures in brackets are those of 06bdbae. Egress and CPU are the median seed's, and the rest the worst seed's. The profile of `make build` lowers the CPU further.

| Scenario | Flicker a minute | Bare, % | Stall, ms a minute | `quality`, % | Mean age, ms | Egress, Gbit | Relay CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `swing` | 3.0 (3.2) | 1.3 (1.4) | 22 (17) | 58 (58) | 284 (284) | 102 (94) | 50 (48) |
| A fixed camera | 3.0 (5.4) | 0.8 (2.5) | 6 (10) | 70 (62) | 284 (284) | 91 (96) | 42 (49) |
| 15 frames/s | 4.1 (4.6) | 3.5 (2.9) | 4 (6) | 53 (49) | 304 (302) | 108 (99) | 45 (49) |
| 12x6 tiles | 3.5 (6.0) | 3.8 (4.0) | 4 (8) | 65 (65) | 284 (285) | 105 (97) | 54 (58) |
| `mobile` | 7.7 (12.9) | 3.6 (4.1) | 15 (12) | 53 (52) | 285 (285) | 59 (55) | 43 (45) |
| `snap` | 2.1 (1.5) | 4.4 (5.0) | 71 (12) | 68 (69) | 286 (284) | 178 (145) | 57 (53) |
| `storm` | 2.4 (3.0) | 1.9 (2.0) | 6 (5) | 56 (56) | 286 (284) | 299 (268) | 96 (88) |
| `failover` | 2.8 (3.5) | 1.7 (1.7) | 8 (6) | 59 (58) | 285 (284) | 297 (274) | 186 (187) |
| `far` | 6.2 (6.7) | 4.5 (5.4) | 154 (166) | 54 (53) | 286 (317) | 86 (80) | 43 (47) |
| `rough` | 4.1 (7.6) | 1.5 (5.0) | 10 (20) | 56 (54) | 284 (283) | 167 (159) | 69 (69) |
| `cliffs` | 3.9 (17.5) | 2.0 (5.3) | 9 (18) | 56 (30) | 289 (287) | 81 (58) | 38 (34) |
| `mixed` | 3.7 (5.9) | 1.8 (2.1) | 21 (10) | 48 (46) | 282 (281) | 87 (82) | 40 (43) |

The stall of `swing` and `snap`, and the flicker of `snap`, are from the seed with the busy host. On the other two they were at most 7 ms, 1 ms and 0.5.

### Relay CPU

These are of commit eb44c9bb, built by `make build`. Each scenario ran alone, and the cells give all three seeds. [Cost](../docs/dev/cost.md) has the commands, and the aims, of which only the driver's is met.

| | Now | 06bdbae |
| --- | --- | --- |
| `capacity`: viewers a core | 410, 418, 393 | 373, 368, 369 |
| The load driver's cores | 3.0, 2.9, 3.0 | 7.0, 6.8, 7.0 |
| `recorded`, with 24 calls on disk: the relays' CPU seconds | 17.2, 17.2, 17.2 | 33.8, 21.6, 22.2 |

## Release 0.5, in the simulator

[The page of figures](../docs/figures.md) has five scenarios of commit 7d14b0aa, on seed 951. One later change of congestion control, for cameras' trunks, is not in them.
The run was stopped before it had printed the other eight. No run by real processes was made, for lack of a quiet machine.
