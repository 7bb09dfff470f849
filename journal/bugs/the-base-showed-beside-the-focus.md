# The base showed beside the focus for over a tenth of the time

**Found by.** The figures of 979a6056 (K77), in which `sharp` failed with 12x6 tiles although it had held with 06bdbae.

**The regression is fixed.** Phones, and heads that move much, still miss the guard.

**Cause.** On a fine grid the focus's own tiles cover less of the viewport, so more depends on those beside it. They had the same worth as on a coarse grid, and waited behind the next focus on a full link.

**Fix.** From 60 tiles on, such a tile is worth 0.33 and not 0.25. [A higher worth on every grid](../fallback-levels.md) had been given up for its late turns. Cameras that measure their errors have a worth of their own, and are not affected.

Simulated with recorded heads. Each cell has the mean and the worst seed, in percent. The guard allows 10% uncovered.

| `swing` with 12x6 tiles, four seeds | Uncovered | Turns in time | Seeds that fail |
|---|---|---|---|
| Before | 10.4, 12.5 | 95.3, 94.7 | 3 |
| A worth of 0.29 | 8.9, 11.0 | 95.0, 94.3 | 1 |
| **0.33** | 7.1, 9.0 | 94.7, 93.8 | 0 |
| 0.375 | 6.0, 7.6 | 94.1, 93.2 | 0 |
| `entry_rate` of 0.6 | 9.7, 11.9 | 95.3, 94.6 | 1 |

**Cost.** On such grids, 0.6 points fewer turns are in time.

**Tried for phones, and failed.** No setting held the guard on all seeds, so none was kept.

| The phones of `cliffs`, eight seeds | Uncovered | Turns in time | Seeds that fail |
|---|---|---|---|
| As it is | 11.3, 13.7 | 79.0, 75.8 | 7 |
| `narrow_cover_worth` of 0.49 | 10.6, 12.3 | 79.4, 76.8 | 6 |
| That of 0.7 | 10.4, 12.8 | 77.4, 73.3 | 5 |
| `entry_rate` of 0.6 | 10.6, 13.0 | 79.9, 75.6 | 6 |
| That of 0.9 | 10.1, 12.0 | 79.7, 77.0 | 4 |
| 0.49 and 0.9 together | 9.6, 11.5 | 79.7, 76.3 | 2 |
| `rare_keyframe_share` of 0.02 | 11.3, 13.7 | 79.5, 76.2 | 7 |
| `cover_fill` of 1 | 11.3, 13.9 | 79.4, 76.2 | 7 |

With an `entry_rate` of 0.9 or a worth of 0.7, the focus itself misses its guard on the worst seed.

**Tests.** `on_a_fine_grid_the_base_shows_beside_the_focus_no_more_than_it_used_to` has wandering heads, which were uncovered for 12.4% of the time with 06bdbae, 13.5% before the fix, and 10.6% after it.
`known_issue_the_base_shows_beside_a_focus_that_takes_nearly_all_of_the_link` asks for the guard on each seed, and is expected to fail.
