# The last checks after 0.5

Unless a section says otherwise, these ran on one machine of 32 cores at a load of 30 to 380, and say nothing about timing.

## New tests of e061883f

Three independent tests found 22 bugs. Each has [an entry](bugs/README.md).

| Test | Found | What held |
|---|---|---|
| A whole cluster's record, with 18 new rules (census) | 6. Removed relays returned at a restart, and a move of the catalog lost usage | Ten seeded runs lost no saved frame, note or order, and had no short read |
| Cameras and the pool (lens) | 9. A deletion erased the next minute, and an ended call was recorded. Five came from letting a front keep a camera that has no tiler | The loads of RTMP, SRT and WHIP; 170 s without a tiler |
| The API and the pages (gate) | 7, of which two were regressions | The loads of notes and bills; admission under a quota of 0.2 cores |

lens-9 is open, since it needs a change of a message. lens-4, 7 and 8, gate-2 and 4, and census-3 and 6 each leave a narrower known issue.

## Tests of the fixes

| Test | Regressions | Others |
|---|---|---|
| Recordings and input (tear) | Three, all mended | New disks under old numbers did not wait, which is mended |
| Notes, bills and access (crack) | Three, all mended. One recorded closed calls | Hidden frames share a draft, which is open |
| Those mends, and the pace of cameras (again) | Three, all open: [a gap is misdated](bugs/a-gap-after-a-tilers-loss-misdates-frames.md), [lost input holds up the next recording](bugs/a-deleted-recordings-loss-holds-up-the-next.md), and [waiting cameras complain](bugs/waiting-cameras-are-told-that-no-relay-answers.md) | [A drain that does not end](bugs/a-silent-camera-holds-an-unchecked-drain.md), which is old and open |

The mends of crack-1 and crack-4, the voiding of a seal at a reboot, and floods of cameras with viewers have had no independent test.
Many new tests of ingests and new disks were never run without their fixes. Those of events, notes and access mostly were.

An independent reading of the changed tests found eight that had lost a case. Five have it back, in a new test or an expected failure. Two still allow more than before: `fetches` after a change of level, and a snapshot's date after a stall.
Nothing in the suites compares the colours of *Go live* any more. The browsers' `pool.ts` was changed after that reading: it had compared `whole` from before a drain with that after it, and now demands `whole` after it.
The reading also found two changes to the independent checker eased. It skips too much of an open call, and does not read back what `bench` saved before an upgrade.

## The last check

Someone who wrote none of the fixes ran it on 273b3020, after which only tests and documents changed. The checks of stored data and of the upgrade pass.

**Of 377 scripts of earlier finds, 355 passed at once.**

| Result | Scripts |
|---|---|
| A known bug shows | leads-9, whip-12 and known-42. live-11 shows what is promised for two zones |
| It shows by design | takes-9, [whose take is not really old](bugs/an-import-expired-by-a-slow-cameras-clock.md) |
| It shows, although its entry calls it fixed | viewer-1: a replay on a link that barely has its base played 1.1 to 3.2 s in 45, in three runs of three, and as little on a322ce73. No run had idle cores |
| It showed once, and then passed | known-47, in one run of 16, and in none of 15 on e061883f. A regression is not ruled out |
| No result, and then freezes | live-13, in two runs of two, and in one of two on e061883f. It needs idle cores |
| Passed at a later try | site-1 and whip-2 once they had their tools, and leads-8, whose camera had moved |
| Only a changed copy passes | feed-5 and site-6, which cannot set up their cases |
| No result | api-3 and 11, known-14 and 54, operator-2, 19 and 20, and saved-16, as on a322ce73. operator-12 lacked an old release |

**Ten runs of a whole cluster lost no confirmed data.** They ran five at a time, at a load of 20 to 125, so all are void for timing. The check was meant to have quiet cores.

| Profile | Seed | Breaches, apart from timing |
|---|---|---|
| `disaster` | 77103 | None |
| `overlap` | 77108 | None, but the checker missed two of 136 doctored records |
| `regions` | 77101 | None |
| `calm` | 77106 | [A join before the last run's end](bugs/a-join-came-before-the-last-runs-end.md) |
| `upgrade` | 77102 | The same. An import that spanned the upgrade joined two recordings, probably by 0.5's own bug, and 0.5 took two revoked tokens. A visit's minutes and its bill differed by 3 s |
| `operator` | 77109 | [A closed call could not be opened](bugs/a-closed-call-could-not-be-opened.md) |
| `power` | 77104 | [A note had no event](bugs/a-note-had-no-event-after-power-cuts.md). Three more were the checker's fault |
| `single` | 77107 | A relay refused a viewer who had been let back in, 20 ms after its partition had ended |
| `procedures` | 77105 | A download got 503 since its relay had been retired, as the guide says |
| `known` | 77110 | Four that come from the checker leaving out `usage.added`. A camera's rate rose by 31% in a storm |

## Fresh trials

These are 500 of each family, on e061883f.

| From | Failed | How |
|---|---|---|
| 15000400000 | 10 | Eight froze viewers, and in two a newcomer had no answer. [Longer rounds](pacing-a-rush.md#rounds-of-a-second) then about halved the failures of two such sets |
| 17000400000 | 2 | A recording still paused ten seconds after all relays had restarted. No promised freeze |
| 17500400000 | 58 | Viewers froze after a death among overloaded relays, in five of them at the death itself |

The aim was none. Each kind has an expected failure.

## What the work on freezes cost in turns

`scripts/turns.py sim` ran on a quiet machine for 2852a385 and 5482f52e, with recorded heads and links, in three runs of four fresh seeds from 4110, 4120 and 4130. Each cell is the range of the runs' worst seeds.

| Turns in time, % | 2852a385 | 5482f52e |
|---|---|---|
| `swing` | 98.4 to 98.7 | 98.4 to 98.7 |
| `mobile` | 95.6 to 96.7 | 95.6 to 96.7 |
| `snap` | 99.3 to 99.5 | 99.4 to 99.6 |
| The storms of `storm` | 94.3 to 94.5 | 94.2 to 94.7 |
| The storms of `failover` | 85.0 to 86.2 | 84.7 to 88.3 |
| `far` | 88.8 to 89.3 | 88.7 to 89.7 |
| `rough` | 97.1 to 97.7 | 97.2 to 97.6 |
| Its eight on a link | 97.3 to 97.8 | 96.7 to 97.7 |

Only the eight on a link were worse in each run, by 0.1 to 1 point. Real pictures were not measured again.

## Leads that nobody has followed

- `note.deleted` came 86 s late for a recording that was deleted just after a restore.
- One viewer was billed for waiting after an opening.
- A power cut just after a take's 24th gap gave two takes one number. No export failed.
- One run had 80 and 195 ms of silence where tilers changed, and one listed a take without `began_ms`.
- At a lone ingest without a catalog, a live export called a backlog that was still being recorded a gap.
- Midway through an upgrade from 0.5, `GET /messages` succeeded without a confirmed message.
- In a frame on another site, where the browser refuses storage, a reload drops a draft without a word.
- WHIP's fuzz target has still never run.
