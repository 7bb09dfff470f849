# The base first: what it bought, and what it cost

Everything else now gives way to the base: voices, the list of participants, tiles on a shared link, and a second relay's copy. The entries in [bugs](bugs/README.md) have each cause.
All figures are simulated, on seeds that nothing was tuned on.
"Before" is commit caaae12, on other seeds or fewer of them.

| Scenario, as in `crates/lab/tests/freezes.rs` | Runs with a freeze, before | Now | Gaps over 300, 400 and 500 ms, now | Stall, ms a minute |
|---|---|---|---|---|
| Eight viewers on a steady link of 3.5 bases each, with a buffer of 60 ms | 120 of 150 | 3 of 140 | 48, 8, 4 | 5,060 to 620 |
| Eight on a link that swings down to 3.2 bases each, 115 ms away | 19 of 300 | 1 of 140 | 11, 3, 1 | 2,490 to 1,000 |
| Far viewers on 3 to 4 bases, five pauses | 117 of 150 | 1 of 140 | 18, 8, 1 | 1,360 to 730 |
| The same, five kills | 23 of 150 | 0 of 140 | 1, 0, 0 | 1,110 to 640 |
| Four voices on 2.5 bases | 28 of 28 | 0 of 42 | 1, 0, 0 | 28,400 to 250 |
| A recorded camera on 3 bases | 21 of 48 | 3 of 140 | 7, 6, 4 | 12,500 to 970 |
| Three fixed cameras on 2.2 bases, four kills | 7 of 7 | 1 of 14 | 1, 1, 1 | 12,900 to 2,020 |

What it costs, on seeds 501 and 502 with recorded heads and links:

| | Turns sharp in 150 ms | Stall, ms a minute | Mean age, ms | Admitted |
|---|---|---|---|---|
| `swing.toml` | 98.07 to 97.83% | 5 to 5 | 285, unchanged | All |
| `mobile.toml` | 94.69 to 93.42% | 12 to 10 | 285, unchanged | All |
| `failover.toml` | 97.31 to 96.90% | 5 to 5 | 285, unchanged | All |

Far viewers of a fixed camera on 3 to 4 bases see a picture that is 453 ms old, where it was 313. A full cluster in which four talk admits under half as many viewers, if the base is far thinner than the voices.

**Not mended.** Two relays of four bases [can still freeze a viewer](bugs/small-relays-admitted-too-many.md). Phones still miss the `sacrifice` guard. Trials 5088000236, 5000820020, 5000002125 and 8002235 freeze
after a client's own outage. The README's known issues name a test for each.

## All the fixes, with real processes

`scripts/cost.sh` on caaae12 and b07f250b in turn, three times each, on an otherwise idle machine of 32 cores, with recorded heads and links. The first three scenarios ran side by side, and `capacity` alone.
No run broke a promise or failed a guard. Each cell has the median and the range.

| | caaae12 | b07f250b |
|---|---|---|
| `swing`, % of turns in time | 98.3 (98.3 to 98.4) | 97.9 (97.9 to 98.0) |
| `mobile` | 95.1 (94.8 to 95.1) | 93.9 (93.9 to 94.0) |
| `failover` | 97.5 (97.3 to 97.6) | 97.0 (97.0 to 97.2) |
| `capacity` | 98.2 (98.2 to 98.3) | 97.7 (97.7 to 97.9) |
| `capacity`, the relay's CPU seconds | 60.1 (58.6 to 62.9) | 64.6 (63.4 to 67.5) |
| `capacity`, viewers a core | 375 (358 to 384) | 348 (333 to 355) |
