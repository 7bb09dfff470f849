# Checks of the work on speed, and of the fixes beside it

All of these ran on one machine of 32 cores at a load of 60 to 180, so none says anything about timing. [The hall](three-thousand-viewers.md), [the turns](where-a-turns-time-goes.md) and [the large call](where-the-time-goes.md) have the measurements.

## The aims

| | a322ce73 | Now | Aim | What stands in the way |
|---|---|---|---|---|
| Ten random storms, the hall | 84% | 95 to 96% | 95%: met | |
| Five random storms, `lean` | 84% | 88% | 93%: **missed** | [It needs a nearly perfect plan](where-a-turns-time-goes.md#what-stands-in-the-way) |
| `swing`, the hall; its p99 | 96.8%; 590 ms | 98.2%; 405 ms | 98.5%; 300 ms: **missed** | [Falls of the link](where-a-turns-time-goes.md) |
| A join on the hall, median | 328 ms | 229 ms | 200 ms: **missed** | [Four round trips](first-picture.md) |
| The last new standby after a zone's death | 4.4 s | 4.3 s under 100,000, and 1.6 s under 2,200 simulated | 1 s: **missed** | [Slow machines and thin links](new-standbys.md) |
| Needless changes of homes then | 2 of 4 | 0 in one run, and a collapse in the next | 0: **not shown** | [A home still reads everything](a-prompt-home.md#what-is-left) |
| Viewers a core on the hall | 326 | 339 | 1.14 times as many: **missed** | [A flat profile](three-thousand-viewers.md#viewers-a-core) |

The aims also asked for every guard on every clip, and for no loss at the 5th percentile. `storm` still fails in 17 runs of 144, and the 5th percentile is [up to 0.27 dB worse](where-a-turns-time-goes.md#what-got-worse) on three clips of eight.

## Tests of the changes

| Test | Found | What held |
|---|---|---|
| Recorded talk, backlogs and WHIP (voices) | One regression, which is [mended but for a paused clock](bugs/talk-was-late-after-a-tilers-crash-in-a-gap.md) | Talk through kills, drains, pauses and cuts of tilers, and deletions. Its run with a full spool made no hole, so the division of backlogs is untested. It tried no tour |
| Moves of the catalog, bills and imports (moves) | [Three regressions](bugs/one-relay-on-the-wrong-catalog-stopped-the-cluster.md) that stopped a cluster or its start, and [an old bug made worse](bugs/backups-of-every-folder-bill-a-call-again.md) | The bills of 137 calls through losses of the catalog, imports, a zone's outage, and exports on a full disk |
| Standbys, joins, deferral and the encoder, and those five scripts again | Nothing | Stored data of all six releases, and upgrades. Clients of a322ce73 went on through four deaths of new relays. Knockers got no media. Recordings decoded whole at 15, 30 and 60 frames/s. It used small pictures, and tried no browser and no home with over 24 real links |

The suites of real processes and of browsers also ran once each on busy cores before most of the changes. They failed only where their set-up lacked an S3 server or a package index.

The seeded fault trials use the synthetic source, which joins as before. So they do not try the new join, which was only simulated through five faults on two clips.

## Changed tests

An independent reading of every test that had changed by 103d2b8e found no older test eased without cover, and no expected failure dropped without a cure.

- The test of a shard's pace of standbys allows twice as many, since that pace was doubled, and has a shorter deadline.
- The test of an orderly stop waits for both relays, so a stop after only one has archived is no longer tried.
- A new trial of two losses of the catalog had its pauses raised from 0 to 4 s to 2 to 6 s, when a mend made the shortest lose usage again. Those are now an expected failure.

Most new tests of the fixes were seen to fail without them. Most of those of the planner, the standbys and the join were not run that way.

Commit 14fdced7 lacks a file and does not compile. The next commit adds it.

## Leads that nobody has followed

- In a322ce73 too, talk is chopped by silences of about 0.3 s just after a camera reconnects, and is about 1 s late after a tiler's death with a reconnection.
- A gap of 10 s is named as a jump of 20 s after a drain with a standby.
- Once, under overload, an export before the call's close lacked its last 45 pictures after a front's pause of 8 s.
- With the archive down, no `recording.finished` came in one run. The keeper's reader never sets `knows_latest`.
- `a_few_viewers_on_one_link_keep_the_level…` fails on about a fifth of other seeds, also in a322ce73, so any change of timing can tip it.
