# What real pictures cost a relay

**Problem.** Gbit/s for each relay core was to stay within 5% of fd232922, on real footage too. Nobody had measured a whole relay since [courses](courses.md) replaced the planner.
It had fallen to 0.89 on the synthetic source and to 0.80 on the hall. Only changes that leave every seeded simulation as it is were allowed, since turns matter more: a relay's CPU is a small part of a bill.

All runs are of `make build` on an AMD EPYC VM of 32 threads that ran nothing else, in turn with fd232922. [The guide](../docs/dev/cost.md#beside-the-last-release) has the scenarios and the last runs.
Each version played clips from its own encoder. The VM's host had other tenants, and a figure in brackets is from a run that waited for them.

| Gbit/s a core | Synthetic | Hall | Tripod |
|---|---|---|---|
| fd232922, seeds 901 to 903 | 4.96, 4.94, 4.67 | 4.46, 4.49, 4.52 | |
| 38d69a0d beside it | 4.54, 4.40, 4.20 | 3.82, 3.58, 3.44 | |
| fd232922, seeds 315 to 317 | 4.70, (3.82), 5.04 | 4.75, (3.73), 4.41 | 0.82, (0.69), 0.78 |
| Beside it, 38d69a0d trained on real pictures too | | (2.78), (3.68), 3.69 | |
| The same with the faster search, and prefetching | 4.48, (3.95, void), 4.31 | 3.68, (3.21), 3.60 | 0.59, (0.58), 0.53 |

**The aim is missed.** After the changes below, a44a8580 had 0.79 on the hall and 0.70 on the tripod. They gain less than these runs can show.

## Where the time goes

`perf` sampled the shards for 6 s in one run each, and samples were mapped to source files. The table is in microseconds for each viewer and second, with the faster search.

| | Synthetic: fd232922 | Now | Hall: fd232922 | Now |
|---|---|---|---|---|
| The kernel | 703 | 754 | 706 | 934 |
| The cipher | 334 | 369 | 334 | 425 |
| The search: `search`, `capacity` and `weights` | | | | 394 |
| The rest of `plan/course/` | | | | 192 |
| The C library and the allocator, mostly copies | 115 | 130 | 121 | 275 |
| The cache's chains and the lens | 97 | 116 | 126 | 212 |
| All else | 863 | 1,021 | 916 | 1,125 |
| All | 2,112 | 2,390 | 2,203 | 3,557 |

The last column's run waited for the host, which made all of it about a fifth slower. The cipher's code has not changed, so its row serves as a clock.

- **On real pictures courses cost about a fifth of a viewer.** They take 16%, and 4% more in copies, chains and the lens. What they replaced, `booking` and `knapsack`, took 5%.
- **On the synthetic source no function stands out.** Against the cipher, a viewer has become 2.4% dearer, most of it in `cc/link/`. But the cipher, the kernel's copy and the gaze network each took 9 to 15% longer, with the same code.
  A smaller run on loopback had the same number of packets, and 2% more bytes for each useful one. The load driver took 5 to 9% more too. So all of the machine ran slower with this version, and **the cause was not found**. In the last comparison it did not, and the ratio was 0.97.

## Each change by itself

| Change | Gain | Kept |
|---|---|---|
| The search: three ways into a grade by shuffles and not four by masks, no tracing back unless the course is cheaper, each tile's sums and own losses made once, and the link's cost for four slots at a time | 22, 26 and 30% of the search's samples, which is about 3% of a relay | Yes |
| Expected bytes for four slots at a time, without branches | 8, 4 and 18% of `demand`, or 0.2% | Yes |
| Training the compiler on real pictures too | None above the noise: 3.51, 3.24 and 3.83 Gbit/s a core on the hall, against 3.17, 3.69 and 3.63 without it, on seeds 911 to 913 | Yes, since it is the path of every real camera. It takes 35 s of a build |
| Prefetching each tile's chains, two tiles ahead | None that showed: the prefetches took about what they saved | No |

The first two are from `perf` on plain builds, which simulated 40 viewers of the hall side by side, on seeds 321 to 323. The two builds' reports were the same, byte for byte.

**A wrong guess:** that the missing training explained most of the loss. Code that a profile lacks is compiled for size, and training had only the synthetic source, so no real camera's planner was ever in it. But the search is written in vectors, and leaves the compiler little to choose.

## What stands in the way

[The floor](../docs/dev/cost.md#the-roofline) of the cipher and the kernel is 690 µs, and a viewer of the hall takes about 3,200. To come within 5% of fd232922, over 500 must go, which is all that courses take.

The search of one tile is 15 steps that each wait for the last, so by a count of its instructions it is near what one SSE thread can do. These were estimated, and not built:

| Idea | Gain | Why not |
|---|---|---|
| Skip a tile whose lower bound, by linear prices, shows no saving | 2% | Much code for little |
| Search two tiles at once in AVX2, and drop the second if the first changes | 3% | It needs `unsafe`, and a second path |
| Fewer plans, or fewer starts from nothing | Up to 10% | They [cost turns, flicker and picture](courses.md#each-change-by-itself) |
