# Checks of the work on freezes and limits

All of these ran on one machine of 32 cores at a load of 45 to 580, so none says anything about timing. [The runs on many machines](a-zone-under-admitted-load.md) have their own entry.

## New tests of 2852a385

Three independent tests found 18 bugs. Each has [an entry](bugs/README.md), and each script now passes.

| Test | Found | What held |
|---|---|---|
| A whole cluster's record, with 39 new rules (audit) | 7 | Nine seeded runs, with power cuts and two regions, lost no saved frame or note and had no short read. All were void for timing, and none had the calm profile |
| The operator's tools and the limits (keep) | 7, of which two erased recordings | An upgrade from 0.5 that was killed three times; 14 power cuts; 10,000 calls through restores; 15,000 takes in one call |
| Browsers, pools and real pictures (watch) | 4 | 16 kinds of picture; about 65 calls whose tilers failed; tours of up to 46 with relays dying |

## Tests of the fixes

| Test | Regressions | Others |
|---|---|---|
| Events, messages, dates, pipes and notes' regions (undo) | Five. Three came from the end of a call in time, and none lost stored data | |
| Imports, expiry, witnesses, admission and budgets (twice) | Five. One erased a running take, and its fix was taken back | A lock still overlooks a take after new disks (twice-6), which is open |

The mends of those ten were checked by their scripts, and have had no independent test. Nor have the fixes of ingests, the encoder, the pages and congestion control, or admission under a quota.

**What went wrong.** The regression that lost data again came from a rule that let something be erased on weaker evidence. Two fixes were on main in halves for twenty minutes.
Most new tests of the recorder, the ingests, admission and congestion control were never run without their fixes, since a build took up to 19 minutes.
A whole run of the suites at a load of 500 failed over 20 tests of real processes, and was stopped as void. The simulations then found one real failure, [an uneven spread](a-collapse-that-cannot-last.md#small-clusters-have-no-window).

## Changed tests

An independent reading of every changed test found four eased. Three tests of bills have their assertions back. H.264 must now give noise at 640x480 only 23 dB, where it gave 30, since its level has no room for more.
Five tests of bills assert an end after two minutes where they asserted a wait, [on purpose](bugs/a-calls-end-waited-without-limit.md). Tests of backlogs turn off the rule that moves a call from a tiler without relays, so that a backlog still builds.

Of the tests that 0.5 had eased, those of a lock's refusal and of a message at a change of homes are strict again. Lost talk and sound that is out of step are expected failures again, and the trials of overloads count every freeze.
The freeze after leaving a slow relay showed in none of 1,200 runs, and still has no test. The allowance of one frame in `serve.test.ts` and the budget's burst are as 0.5 left them.

## Leads that nobody has followed

- A camera's rate rose by 29% and 38% at a gaze storm in two runs on busy cores, where 25% is allowed.
- One take was listed with `ended` below its saved end, after a tiler's power cut.
- By the code, sharing and downloading can answer 404 when a relay is only in doubt, and one relay confirms a message while its camera has only one home.
- By the code, news of a note is dropped if one relay wrongly calls its call not live.
- A camera that always lags by 500 ms hides every finding of a viewer's freezes.
- `serve` once refused to start just after `catalog rebuild` on its folder. An ingest of 0.5 went on recording after the upgrade, although the changelog says that it is refused.
- Up to 50 ms of sound went silent at the end of a backlog's take, and a pool's replay goes back a second after a paused tiler.
- While a live take has no frame, its publisher saves nothing of earlier takes.
