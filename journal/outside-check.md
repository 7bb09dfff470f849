# A checker written apart from the judge

The judge and the system grew up together, so they could share a blind spot. The promises were therefore listed anew,
and checked by scripts written from the definitions and the history's format, before reading any of the judge.

```sh
panorelay bench scenarios/audit.toml --traces DIR --seed N --out out/audit && scripts/audit.py out/audit
scripts/audit.py out/audit --doctor     # spoils the history in 13 ways (15 if its level changes), and must notice each
scripts/audit_commands.py target/release/panorelay
scripts/audit_calls.py target/release/panorelay
scripts/audit_archive.py target/release/panorelay
make audit-browsers STORY=relays SEED=N    # or STORY=ingests: voices, the room and pixels, in Chromium
```

`audit.toml` wipes, pauses, isolates, drains and kills ingests, recorders and edges, six times in 72 s. It has recording,
churn, a storm, three grids, three frame rates and a cohort 150 ms away. `audit.py` excuses nothing for the camera's
sake, and judges the order of sacrifice during faults too. `audit_commands.py` knows only the commands and the file
format: eight cases on 2, 3 and 5 relays, with kills, old copies of disks, flipped bits and restarts of everything.

## The first round

Real processes on a busy 32-core Xeon VM. No run was void, and none was repeated. This was before the last fixes;
[the second round](#the-second-round) came after them.

| Run, seed | Admitted, refused | Pictures | Frames saved | Longest gap | Breaches |
|---|---|---|---|---|---|
| `audit`, 70411 | 349, 0 | 299,237 | 3,840 of 3,840 | 277 ms | none |
| `audit`, 55902 | 363, 0 | 344,707 | 3,840 of 3,840 | 240 ms | none |
| `overload`, 81233 | 348, 892 | 381,645 | | 194 ms | none |
| `audit-still`, 911 | 40, 0 | 66,956 | | 650 ms | **2 freezes** |

The judge had the same counts in all four. All 13 doctored histories were caught.

| Promise | Result in the first round |
|---|---|
| Every picture has its base | Held |
| No freeze over 500 ms when one relay fails, or without a failure | **Broken**: 1 and 2 below |
| One frame, only ever newer, from whole chains as the camera made them | Held |
| Saved only once two disks have synced it; read back whole and in place | Held |
| A read fails rather than leave a gap; an old or damaged disk catches up | 23 of 24 cases. **Broken**: 3 below |
| A deleted recording stays deleted | Held, even from an old disk |
| Nobody is evicted, or refused while there is room; outside the view goes first | Held |
| Sharp again within 1 s of a fault | **Missed**: the judge's p99 was over 1 s at 10 of 12 faults, mostly 1.1 to 1.7 s, once 4.6 s |

1. **A fixed camera on thin links.** The base's keyframe is then about a second's worth of the base. On links of 3 Mbit/s,
   a relay that dies near one freezes some viewers, at 30 frames/s too (`audit-still.toml`; in `sim`, seeds 911 and 913 of
   911 to 913). At 15 frames/s those seeds had 22 to 81 freezes, and 5 to 40 with no fault at all. Walking footage had
   none, even on 2.2 Mbit/s. *Partly fixed since:* the standby now finishes the keyframe that the edge had begun. The
   rest is a known shortfall in [promises.md](../docs/promises.md).
2. **Random trials.** `panorelay chaos --from 730000 --seeds 300` had freezes in 3. *Still open:* about one trial in a
   hundred freezes ([random-trials.md](random-trials.md)).
3. **Two relays, one with an old disk and the other down.** `recording fetch` succeeded without a whole take that the old
   disk had never heard of. It did say that a relay was silent. With three relays or more a witness knows the take.
   *Fixed since:* a relay that came back alone no longer vouches for the list of takes.

## What this cannot see

- A history stores one frame number for a picture and repeats it for each tile, so `mixed` cannot occur in a real one.
  A stale tile shows as `corrupt`, because that frame's unit never came. Only the browser's tests judge pixels.
- That a disk has synced is the relay's own log. A wipe tests the other copy; only a power loss tests the sync.

## Tests that were changed after they had failed

| Change | Verdict |
|---|---|
| `freeze` skips a thin uplink and 300 ms more | Fair: no relay had a frame to send. The 300 ms is the limit on age |
| `freeze` skips the time between takes, and allows the new one 1 s and 3 round trips | Looser than the plain definition: in chaos seed 105, where a camera is off for 485 ms, the judge counted 1 freeze and `audit.py` 13. It would also hide a relay's failure in that time. Only `chaos` restarts cameras, and [promises.md](../docs/promises.md) says so |
| `freeze` allows 1.5 frames below 3 frames/s | Needed below 2 frames/s, generous from 2 to 3. No scenario or trial is that slow |
| In random trials the base's keyframe interval follows the footage, and is not 32 | It tests what is shipped, with the same seeds and limits. But it is easier: `audit-still` in `sim` had 12 freezes at 32 and 3 with it. `--keyframe-every` is no longer tried on the base |
| Clients know six relays' addresses, not three | Fair: a client whose every address is dead cannot be served. Dead addresses are still drawn |
| The browser's tests draw 1,536 pixels, not 1,152, and throttle to 0.8 Mbit/s, not 0.6 | As strict: an illegible stamp still fails, and a screen of sharp and soft tiles together is still required |
| A peer that never acknowledges, replaced by one that falls silent | Weaker alone, since the transport no longer limits such a peer. The limit moved, and `a_viewer_that_never_confirms_anything_is_soon_sent_next_to_nothing` holds it |
| Packets shrink on a narrow path, replaced by no datagram being lost there | Stricter for a path that is narrow from the start. One that narrows later is not tested |
| 612 system calls for 600 bursts, not 606 | A limit on cost, loosened by 1%. It hides no fault |

Random trials draw links of at least three times the base, while `freeze` counts from twice. Between the two, only the
runs above have looked.

## The second round

Commit 4439f62, after the last fixes, with the same scripts and scenarios on an otherwise quiet 32-core Xeon VM. Each ran
once. The first two seeds are new. Seed 911 is the one that froze, so it tests the fix and is not a fresh sample.

| Run, seed | Admitted, never admitted | Pictures | Frames saved | Longest gap | Breaches | The judge's guards that fail |
|---|---|---|---|---|---|---|
| `audit`, 321787 | 368, 0 | 378,639 | 3,840 of 3,840 | 240 ms | none | `sharp`, `fair`, `join` |
| `overload`, 336592 | 383, 857 | 397,536 | | 217 ms | none | `sharp`, `quality` |
| `audit-still`, 911 | 40, 0 | 66,940 | | 369 ms | none | `age`, `smooth`, `sharp`, `fair` |

The judge found no broken promise either. It counts 890 refused in `overload`, because it includes 33 who got in later.
`audit_commands.py` passed 24 of 24 cases, the silent gap among them. Random trials and 15 frames/s were not run again.

**Sharp again within 1 s is still missed.** In `audit` the p99 was over 1 s at five of six faults, from 1.1 to 1.7 s. In
the other two it was off the judge's scale, but they are seldom sharp at all: the focus was sharp 2% and 19% of the time.
`audit`'s worst cohorts had it sharp 92.8% of the time, 24% of viewers mostly late, and a join p99 of 1,330 ms beyond three
round trips. `audit-still` missed `age` and `smooth` narrowly: 304 ms, and frozen 0.51% of the time.

**The lying viewer's heap limit** in `hostile.rs` went from 8 to 24 MiB, when 14 MiB was measured. This verdict is from
reading the code: memory is bounded, but the test does not show it.

- A process keeps 32 visibility tables for sharing, and each feed holds one, which may have left that list. A table starts at
  0.56 MiB and grows with the gazes seen, by estimate to about 10 MiB on 256 tiles with the widest view.
- The limit on restarts lets the liar make 25 tables in the test's 4 s, and 25 times 0.56 MiB is the 14 MiB. So the
  list never fills, and the test would pass with `MAX_SHARED` removed. No other test holds that limit, and this liar
  never moves its gaze. The test does still show that it gets only its share and that others lose nothing.
- 24 MiB is a fair limit, since a full list is 18 MiB. The attack now lasts 20 s, so that only eviction can
  keep it under that.

## The third round

Commit 1ac2b3b, the last to change behaviour, on 8-core EPYC VMs. New seeds, each run once, none void.

| Run, seed | Admitted, refused | Longest gap | Breaches | The judge's guards that fail |
|---|---|---|---|---|
| `audit`, 310816826 | 354, 0 | 176 ms | none; 3,840 of 3,840 frames saved | `sharp`, `fair`, `quality` |
| `overload`, 519203892 | 289, 951 | 168 ms | none | `sharp`, `quality` |
| `audit-still`, 317323055 | 40, 0 | 189 ms | none | `age`, `sharp`, `fair` |

`audit_commands.py` passed 24 of 24. Sharp again within 1 s is still missed: 1,040 to 1,450 ms at p99 at five of six faults.
`audit`'s worst cohort did worse than before (`fair` 57% for 24%, `quality` 47%); seed and machine differ, so the cause is not known.

- Spreading out the last frames is a fair remedy for the 500 ms, but it hides short stalls from the time frozen.
  [promises.md](../docs/promises.md) now says so.
- Waiting longer for a first picture moves an early stall from `freeze` to `join`, which held in all three.
- Any two relays now vouch for the list of takes. Two that both have old disks could miss one; that was not tested.
- Random trials on this commit lost saved frames in 3 of 9,840, which these runs did not show: see promise 3.

## The fourth round

The promises were listed anew. What no outside check had covered, and now has one:

| Promise | Check |
|---|---|
| A third copy within a second, which outlives any two failures | `audit.py` counts them. `audit_commands.py` wipes two holders at once, with the camera dead |
| Saving resumes within 2 s of losing a holder; a move to a lighter relay freezes nobody | `audit.py` gives the longest pause, and the longest gap at each fault and at moves |
| Rights, expiry, a change of key, no secret in the log; regions; healing after 25 and 35 s of silence | `scripts/audit_calls.py`, with tokens made from the documentation |
| All of it with uneven traffic, on short egress, in a full cluster, on busy cores | `audit-uneven`, `audit-full`, `audit-full-8k`, `audit-saturated` |

Still held only by the project's own tests: etcd, a full disk, hostile peers, certificates, a change of address, unsynced
writes, and the browser. So are status heartbeats and offers, which need a partition in one direction: `bench` has none.

**Found in `sim` first, and then worked on.** A newcomer whose rate was guessed far too high froze for 1,065 ms when its link
fell. On a full relay the frame that sharpens a cut keyframe took 530 ms. And `audit-full` lost saved frames in five seeds of
six, because a relay full of bases made next to no copies. After 2dacbf7, 12 new seeds of `audit-full` and 4 of `audit-uneven`
were clean. But with a take of 60 Mbit/s (`audit-full-8k`), three of six still lost frames.

**Commit ae8bd2a**, real processes on a 32-core Xeon VM, up to four runs at a time on cores of their own. New seeds, held-out
traces, each run once, none void.

| Run, seed | Admitted, never | Frames saved, read back | Third copy in 1 s | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|---|
| `audit`, 421843 | 367, 0 | 3,840, all | 83% | 1.2 s | 268 ms | none |
| `failover`, 552309 | 489, 0 | 14,249, all | 86% | 1.1 s | 168 ms | none |
| `failover`, 754534 | 497, 0 | 14,250, all | 87% | 1.1 s | 169 ms | none |
| `audit-saturated`, 2720 | 1,800, 0 | 1,200, all | 71% | 0.8 s | 169 ms | none |
| `audit-still`, 72262 | 40, 0 | | | | 189 ms | none |
| ... `--whole-keyframes`, 58282 | 40, 0 | | | | 349 ms | none |
| `overload`, 178735 | 313, 927 | | | | 168 ms | none |
| `audit-uneven`, 688428 | 974, 0 | 3,200, all | 15% | 6.3 s | 437 ms | none |
| `audit-uneven`, 23365 | 957, 0 | 3,200, all | 11% | 3.3 s | 571 ms | **1 freeze** |
| `moves`, 344895 | 400, 0 | | | | 592 ms | **1 freeze** |
| `audit-full`, 618284 | 288, 426 | 780, all | 4% | 6.7 s | 206 ms | none |
| `audit-full`, 986080 | 295, 433 | 780, all | 13% | 6.7 s | 289 ms | none |
| `audit-full-8k`, 819306 | 815, 389 | 2,109, 1,606 | 22% | 12.9 s | 235 ms | **503 saved frames lost** |

The judge counted the same breaches. Its guards all held only in `failover`; `audit` failed `sharp`, `fair`, `quality` and `join`.
`audit_commands.py` passed 28 of 28, `audit_calls.py` 5 of 5, and all 13 doctored histories were caught. `cluster/regions`
(635863), which needs `sim` for its distances, had no breach. In over 1,300 moves apart from faults the longest gap was 175 ms.

1. **A cluster that is full of bases can lose saved frames to a second failure.** One holder was wiped, and the other paused
   for good 10.1 s later. The oldest frame lost had been saved 13 s before the wipe, and still had no third copy.
   Admission keeps no egress
   for recordings, so nothing bounds how far behind the copies are. *Open.* One failure alone lost nothing in any run.
2. **On short egress, saving does not resume within 2 s**, and the `saving` guard failed in all five such runs. *Open.*
3. **Both freezes** were of a viewer whose link fell to about three times the base just as a drain moved it.
   [promises.md](../docs/promises.md) names that case.
4. **Sharp again within 1 s** held at p99 at 10 of 12 faults in `failover`, and was 1.15 s at worst. In `audit` it held at one
   of six, and was 1.7 s at worst. Where egress or CPU was short, it was off the judge's scale.

### Changes to tests and instruments since 19f4123

The judge's rules, the link model, the existing scenarios and the draws of the existing random trials are unchanged.

| Change | Verdict |
|---|---|
| `sim` charges a recording's copies in full, under a NewReno window | Stricter: they were nearly free. The window replaced a stream that sent everything again at a timeout, after trials had failed with that. It is nearer to QUIC, but has not been compared with it |
| A simulated connection lasts 30 s of silence, not 10 | True of the real transport. But the trials' outages of up to 13 s no longer end one, so part of the fall in their freezes is that this is not drawn any more. One fixed test of 32 s, on good links and with no fault, is weaker than that was |
| The base's large keyframes are cut | Measured on OpenH264 at equal PSNR, and the model charges at least as much at each depth: 20% for 19% when halved. The real camera does the same. But the sample is two chains of each clip, no script repeats it, and the model never lets a sharpening frame pass the budget, as the real one can. Trials no longer try whole keyframes |
| Stories and tests of repair run with two copies | As strict: a third copy would hide the repair. Three copies have tests of their own |
| `audit_commands.py` wipes the other relays before it corrupts a copy | As strict: it keeps that copy the only one in reach |
| Trials from 4000000000, with a floor on egress | New, and fair as far as they go. But they have at most four viewers a call and at least 1.5 times the egress that copying needs, so never a full cluster. That is why they missed 1 above |
| The driver runs at a higher priority, and its threads send for each other | Lateness is counted as before, for every packet, so fewer void runs is a real gain. A busy thread sleeps 0.5 ms longer, which is counted too, and may hand relays slightly larger batches |
| Gaze lag | Counted as before: until the report is read. But a saturated shard now reads first and acts later, by up to 45 ms and its backlog. **Its gain there is partly an artefact** |
| A trunk's test leaves the base out of its selection | As strict for the tile that it is about. The base's order has a test beside it |
| Bounds in `rank`'s and `admission`'s tests were widened (0.5 to 1 s; 4 to 5 relays); the playout's times moved by 1 ms | Looser, or the same, on policy. None holds a promise |
| A dead connection must close in 34 s, and a dial to nowhere in 10 s; both were 14 | Follows the new timeouts; the second is stricter |

## The fifth round

**Commit 681902b**, whose admission keeps room for recordings' copies. Real processes on a 32-core Xeon VM, two runs at a time
on 16 cores each. New seeds, held-out traces, each run once, none void. The list of runs was fixed beforehand.

| Run, seed | Admitted, never | Frames made, saved, read back | Third copy in 1 s | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|---|
| `audit`, 4360091 | 335, 0 | 3,840, all, all | 77% | 1.1 s | 186 ms | none |
| `audit-uneven`, 3756315 | 985, 0 | 3,200, all, all | 10% | 3.8 s | 291 ms | none |
| `audit-still`, 6612141 | 40, 0 | | | | 168 ms | none |
| `moves`, 1147648 | 400, 0 | | | | 747 ms | **2 freezes** |
| `audit-full`, 1109795 | 297, 432 | 780, all, all | 3% | 3.3 s | 548 ms | **1 freeze** |
| `audit-full-8k`, 9533261 | 707, 499 | 2,340, all, all | 10% | 3.3 s | 201 ms | none |
| `audit-full-8k`, 1291226 | 717, 490 | 2,340, 1,892, all | 6% | 9.3 s | 204 ms | none |
| `audit-full-8k`, 3875007 | 740, 457 | 2,340, 2,317, all | 24% | 9.9 s | 201 ms | **278 refusals with room** |
| `audit-full-8k`, 5366118 | 729, 444 | 2,340, 2,244, 2,082 | 9% | 7.2 s | 201 ms | **162 saved frames lost**, 6 refusals with room |

The judge counted the same freezes and lost frames. Refusals with room fail its `join` guard, where it counted 242 and 6.
`audit_commands.py` passed 28 of 28, and `audit_calls.py` 5 of 5.

1. **A full cluster can still lose saved frames to a second failure,** in one run of four. One holder was wiped, and the other
   paused for good 10.1 s later. The oldest frame lost had been saved 5.8 s before the wipe. *Open.* Four runs cannot say
   whether it has become rarer.
2. **On short egress, saving still does not resume within 2 s.** The `saving` guard failed in all six such runs, and three
   ended with frames not yet saved, up to 19% of them. *Open.*
3. **Newcomers were refused while the measure says there was room,** in two runs of four, all 2 to 6 s into the first rush.
   The fourth round had no such refusal. The room now kept for copies, which the measure does not count, is the likely cause. *Open.*
4. **Two of the three freezes were outside the cases that [promises.md](../docs/promises.md) then named.** In `audit-full` it came 1.4 s after
   another relay was paused, on a steady link of 13 times the base, 135 ms away. Its cause is not known. In `moves`, both links fell
   just as a drain moved the viewer: one to 3.7 times the base (747 ms), but the other only to 6.6 times (630 ms). *Open.*

**The one test that changed,** `a_relay_full_of_bases_copies_between_their_bursts`, is as strict: it still asks for exactly the
recorder's largest share when the bases are calm, and nothing when they queue. That share rose from 30% to 50%, and the test's calm
bases fell from 55% of the limit to 40% so that they would still reach it. At 55% the bases' own margin now sets the limit instead,
and this test does not try that. The commit adds no test for the room kept in admission, the larger steady share or the
feed's new threshold.

## The sixth round

**Commit f5d7da4**, after the work on [full clusters](replication-priorities.md#a-full-cluster-one-failure-after-another), [near misses](random-trials.md#finding-rare-freezes-by-their-near-misses), [falling links](failover.md#when-a-link-falls-as-its-viewer-changes-relay)
and [being sharp again](sharp-again.md). Real processes on a 32-core Xeon VM, two runs at a time on 12 cores each, with held-out traces.
The list was fixed beforehand, each ran once, and none was void. The two seeds marked * had failed, and are not fresh samples.

Two scenarios are new. In `audit-returns` the cluster is full, and a relay fails 1 to 4 s after another has come back.
`audit-wipes` has 24 small recorded calls on short egress, and wipes all four relays, 10.1 s apart.

| Run, seed | Admitted, never | Frames made, saved, read back | Third copy in 1 s | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|---|
| `audit`, 75402506 | 347, 0 | 3,840, all, all | 85% | 1.0 s | 176 ms | none |
| `audit-uneven`, 31024121 | 954, 0 | 3,200, all, all | 18% | 2.2 s | 266 ms | none |
| `audit-still`, 28321266 | 40, 0 | | | | 168 ms | none |
| `moves`, 32729832 | 400, 0 | | | | 361 ms | none |
| `ingests`, 44143440 | 330, 0 | | | | 168 ms | none |
| `audit-full`, 68861737 | 206, 505 | 780, all, all | 26% | 2.1 s | 201 ms | none |
| `audit-full`, 1109795* | 216, 513 | 780, all, all | 17% | 2.2 s | 201 ms | none |
| `audit-full-8k`, 80168051 | 571, 643 | 2,340, all, all | 24% | 7.0 s | 201 ms | none |
| `audit-full-8k`, 81176749 | 578, 622 | 2,340, all, all | 26% | 8.3 s | 201 ms | none |
| `audit-full-8k`, 19869168 | 553, 636 | 2,340, all, all | 27% | 6.8 s | 201 ms | none |
| `audit-full-8k`, 5366118* | 545, 628 | 2,340, all, all | 31% | 6.3 s | 201 ms | none |
| `audit-returns`, 62992232 | 654, 491 | 3,600, all, all | 25% | 6.3 s | 173 ms | none |
| `audit-returns`, 66068301 | 666, 497 | 3,600, all, all | 29% | 7.2 s | 176 ms | none |
| ... with four relays of 170 Mbit/s, 17574764 | 716, 430 | 3,600, all, all | 20% | 9.5 s | 172 ms | none |
| `audit-wipes`, 97895299 | 211, 0 | 36,000, all, all | 48% | 8.8 s | 250 ms | none |
| `audit-wipes`, 29673733 | 177, 0 | 36,000, all, all | 49% | 9.5 s | 168 ms | none |

The judge found no broken promise either. `audit_commands.py` passed 28 of 28, `audit_calls.py` 5 of 5, and all 13 doctored
histories were caught.

1. **On short egress, saving still does not resume within 2 s of a later loss.** After a run's first fault it paused for at most 1.3 s.
   After later ones it paused for 6 to 9.5 s in nine runs, which all fail the `saving` guard, and for just over 2 s in three more.
   Every run had caught up by its end. [promises.md](../docs/promises.md) names this case. *Open.*
2. **A full cluster admits about a quarter fewer viewers than in the fifth round:** 545 for 729, and 216 for 297, on the same seeds.
   No refusal came while the measure says there was room. But those two seeds passed under a lighter load than they failed under.
3. **Sharp again within 1 s is still missed at p99:** at five of six faults in `audit` (up to 1.6 s), and at all four in `ingests`
   (1.0 to 1.7 s). In `moves` it was 2 to 2.8 s. Where egress or links were short, it was nearly always off the judge's scale. *Open.*
4. **Other guards that fail:** `sharp`, `fair` and `quality` in `audit`, `audit-uneven` and `audit-wipes`; `age`, `sharp` and `fair` in
   `audit-still`; `sharp` and `join` (1,080 ms) in `moves`.

### Changes to tests and instruments since e9379c8

The judge's rules, the link model, the existing scenarios and the audit scripts are unchanged. The code that draws the existing trials
was rearranged, and eight seeds that were compared drew the same trials as before.

| Change | Verdict |
|---|---|
| A restarted camera in `sim` has the first camera's addresses, not those of the relays then listed | Fair: every other client has those, and dead ones are among them. It no longer tries a camera whose only address is dead, which nothing could serve |
| `sim` lets shards recall the recorder's egress | Follows the real relay, but acts at every step of 2 ms, where a real thread may be late. The real runs above cover that |
| Trials from 5000000000, narrowed three times after failures | New, so nothing is weaker than it was, but their failure rate is that of the narrowed family. Keeping a relay in each region is fair. So is sparing the second after a long outage, since 4 s are allowed. **The limit of 75 ms is a real narrowing:** "from far away" had no number, and no trial has a long outage at 75 to 150 ms |
| Trials from 6000000000 | New, and fair. But their egress is under the floor of the check for stalled saving, and trials ignore guards. So they cannot notice 1 above, nor a refusal with room |
| A rescued viewer gets no tiles when its frame is due in -20 ms, not 20 | Follows a change of policy, in a test as new as the policy. It now holds the threshold from both sides, and no promise rests on it |
| `copying`'s tests were rewritten, and `a_relay_full_of_bases_copies_between_their_bursts` removed | The rule that it held is gone. `a_keyframe_takes_back_what_was_lent_and_tiles_do_not` holds the new one as strictly. **Looser in two ways:** the room beside the bases is now given to the test, and no unit test works it out; and third copies, once held to 35% of the limit, have no bound there. Neither is a promise |
| The test of a drained ingest has round trips of 40 ms, not 20 to 60 | Slightly narrower, in a new test. Its first form still passed when run as a scenario |
| The shared vectors have a fixed round trip, and the link's meter | Stricter: a falling link is added, and what was dropped no longer exists |
| Outages that outlast a connection; three seeds that once froze; the dialer's wait | Stricter: cases were added, and the wait is halved |
| The browser's test waits for a transport before naming it | As strict: any other transport, or none, still fails |

## The seventh round

**Commit d424a9f**, which puts a rescue first if it might end within 15 s, and admits no crowd on a guess. Real processes on a 32-core
Xeon VM, two runs at a time on 12 cores each, while random trials ran on the other eight. New seeds and held-out traces. The list was
fixed beforehand, each ran once, and none was void. A pause marked + had not ended when the recording was read.

| Run, seed | Admitted, never | Frames made, saved, read back | Third copy in 1 s | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|---|
| `audit`, 63846538 | 366, 0 | 3,840, all, all | 82% | 1.2 s | 292 ms | none |
| `audit-uneven`, 92272893 | 995, 0 | 3,201, all, all | 15% | 5.1 s | 337 ms | none |
| `moves`, 59629440 | 400, 0 | | | | 323 ms | none |
| `audit-full`, 97417933 | 205, 515 | 780, all, all | 26% | 2.4 s | 201 ms | none |
| ... with `join_over_s = 0.05`, 64272186 | 342, 436 | 780, all, all | 0% | 2.2 s | 310 ms | none |
| `audit-full-8k`, 33467989 | 568, 623 | 2,340, **2,163**, all | 31% | 9.6 s + | 201 ms | none |
| `audit-full-8k`, 58351325 | 578, 652 | 2,340, **2,155**, all | 26% | 9.5 s + | 201 ms | none |
| `audit-returns`, 24890166 | 656, 491 | 3,600, **3,024**, all | 34% | 12.6 s + | 173 ms | none |
| `audit-returns`, 10325936 | 653, 485 | 3,600, **3,062**, all | 33% | 12.6 s + | 168 ms | none |
| `audit-wipes`, 82706645 | 181, 0 | 36,001, all, all | 51% | 9.7 s | 168 ms | none |
| `audit-wipes`, 10448344 | 178, 0 | 36,000, all, all | 44% | 8.4 s | 168 ms | none |

The judge found no broken promise either. `audit_commands.py` passed 28 of 28, and `audit_calls.py` 5 of 5.

1. **Saving pauses for longer than in the sixth round.** Four runs ended with 8 to 16% of their frames not yet saved, where none had.
   In `sim`, the first seed of each of those scenarios was run 25 s longer. All frames were then saved, after pauses of 13.2 and 13.3 s,
   against 5.8 and 7.1 s on f5d7da4. That is the price of the longer rescue, and only the camera has those frames meanwhile.
   `audit.py` counts only pauses that end, and printed 5.2 to 8.8 s for these four. *Open.*
2. **A crowd that comes all at once still gets more viewers in:** 342, against 205 when it comes over 8 s. Nobody froze, in this one run.
3. **Sharp again within 1 s is still missed at p99:** at five of six faults in `audit` (up to 1.6 s), and in `moves` (2.2 to 2.7 s).
   Where egress or links were short, it was nearly always off the judge's scale. *Open.*
4. **Guards that fail:** `saving` in the seven runs with pauses over 5 s; `sharp`, `fair` and `quality` in `audit`, `audit-uneven` and
   `audit-wipes`; `age` (308 ms) in `audit-uneven`; `sharp` and `join` (1,060 ms) in `moves`.

**Trial 5000010209 still loses 126 saved frames,** which the measure counts and [promises.md](../docs/promises.md) excludes, as only two
relays are left. Between its wipes, 362 Mbit had one copy within reach. The holder could send for 11.7 s at 31 Mbit/s, or 363 Mbit with headers
and bases, so no copying between relays could pass. It delivered 261. But a system could pass: the camera ran for 6.7 s of that time on an
uplink of 27 Mbit/s, and the whole take would have fitted in its memory, had it kept saved frames. And 41 of the 126 are on the intact disk of a
drained relay. Sending first those that no other disk had (72 Mbit, and their chains) would have left every frame on some disk.

**The new story in `losses.rs`** adds to the tests and loosens none. By its numbers it fails under the old rule; that was not run. It holds
the line only between takes of 30 and 120 s. It does not ask that the rescue ends, which would take 22 s at its rate, nor that saving goes on in the long case.

## The eighth round

**Commit ec05d95**, in which [the camera keeps saved frames](replication-priorities.md#the-camera-as-a-replica), after the work on [coming back](failover.md#coming-back-to-a-cluster-that-has-changed) and
[slack](random-trials.md#slack-for-the-500-ms). What the documents newly promise, and what now checks it:

| Promise | Check |
|---|---|
| A running camera sends again what the relays lose, and stays for a rescue when the call ends | `audit_commands.py` wipes every disk at once: twice in mid-call, and a second before the end |
| Even so, a deleted take stays deleted | It deletes one in mid-call, wipes a holder, and looks at the disks |
| The camera keeps at most 512 MiB of frames | `publish --synthetic walk --record --top-mbps 120` for 200 s, on a1e1f00. The process levelled off at 722 MiB |
| Saving pauses for about a second where there is room | `audit.py` now counts a pause that never ends, and gives the longest that any frame waited to be saved |

Real processes on a 32-core Xeon VM, two runs at a time on 12 cores each, while the other eight were busy. New seeds and held-out traces.
The list was fixed beforehand, each ran once, and none was void.

| Run, seed | Admitted, never | Frames made, saved, read back | Third copy in 1 s | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|---|
| `audit`, 82785080 | 359, 0 | 3,840, all, all | 85% | 0.7 s | 176 ms | none |
| `audit-uneven`, 89789717 | 978, 0 | 3,200, all, all | 29% | 2.1 s | 210 ms | none |
| `audit-still`, 81552109 | 40, 0 | | | | 168 ms | none |
| ... at 15 frames/s, 26467132 | 40, 0 | | | | 434 ms | none |
| `moves`, 36311850 | 400, 0 | | | | 222 ms | none |
| `ingests`, 87619981 | 330, 0 | | | | 168 ms | none |
| `audit-full`, 60641376 | 230, 510 | 780, all, all | 13% | 0.8 s | 201 ms | none |
| `audit-full-8k`, 50769215 | 563, 639 | 2,340, all, all | 24% | 0.9 s | 201 ms | none |
| `audit-full-8k`, 95418847 | 591, 612 | 2,340, all, all | 29% | 0.9 s | 201 ms | none |
| `audit-returns`, 53263703 | 669, 487 | 3,600, all, all | 13% | **6.9 s** | 168 ms | none |
| `audit-returns`, 81784792 | 673, 469 | 3,600, all, all | 14% | **6.9 s** | 168 ms | none |
| `audit-wipes`, 92200661 | 200, 0 | 35,998, all, all | 69% | 2.0 s | 168 ms | none |
| `audit-wipes`, 89050511 | 184, 0 | 36,001, all, all | 63% | 1.8 s | 168 ms | none |
| `thin`, 43863382 | 3, 4 | 1,080, **166**, all | 63% | 12.4 s | 168 ms | none |

The judge found no broken promise either. `audit_commands.py` passed 37 of 37, `audit_calls.py` 5 of 5, and all 13 doctored histories were
caught. [On separate machines](at-scale.md#power-losses-on-a-later-commit), a partition and power losses broke nothing.
The load driver, which holds every camera's frames, took at most 1.3 GiB.

1. **Saving resumes much sooner, but not always within 2 s.** In `audit-returns` it paused for 3 to 3.5 s after the third fault and 6.9 s after
   the fifth, where it had been over 12.6 s. The cameras' uplinks, of 2.9 times the top rate, were full meanwhile, so this is the case that
   [promises.md](../docs/promises.md) names. `thin` records 60 Mbit/s through relays of 10, and cannot keep up. *Open.*
2. **A take's first frame is saved late:** after 1.2 to 1.6 s in most runs, and 3.1 s in `audit-uneven`. The guard does not count the warm-up.
3. **Third copies come later in `audit-returns`** than in the seventh round (13% within a second, for 33%), and in `audit-full` (13% for 26%, one run each).
4. **Sharp again within 1 s is still missed at p99:** at five of six faults in `audit` (up to 1.7 s), two of four in `ingests` (up to 1.6 s), and in `moves`
   (2.1 to 3.0 s). Where egress or links were short, it was nearly always off the judge's scale. *Open.*
5. **Guards that fail:** `saving` in `audit-returns` (72%) and `thin`; `sharp`, `fair` and `quality` in `audit`, `audit-uneven`, `audit-wipes` and at 15 frames/s;
   `sharp` and `fair` in `audit-still`; `sharp` in `moves`; `sharp` and `quality` in `thin`; `join` in `audit` (1,220 ms), `moves` (1,060) and at 15 frames/s (1,440);
   `age` in `audit-uneven` (303 ms) and at 15 frames/s (360).

### Changes to tests and instruments since e8fe256

The judge's rules, the link model, the existing scenarios and the draws of the trials are unchanged.

| Change | Verdict |
|---|---|
| `unsaved` excuses a camera whose recorded tracks alone exceed its uplink | **Looser.** Such a camera cannot keep up, but the check asked only for one frame in 5 s. The camera of trial 101322 is 4% over its uplink and saves none of its 531 frames, which now passes. No promise rests on it, since nothing was called saved |
| `paused`, in trials from 6000000000 | Stricter: it is new. But it allows 4 s where the aim is 2, and starts at a camera's first save. One that never saves passes it, and `unsaved` does not apply at that egress |
| Trial 5000010209 is a fixed test, of `saved_lost` alone | New, but weaker than its neighbours, which allow no violation at all: some builds froze a viewer in it. On ec05d95 the whole trial passes |
| The synthetic source bounds the frames that sharpen a keyframe | The same up to a keyframe of 1.6 s of the base's rate, so in practice at 30 frames/s. Beyond that it is **easier for `freeze`**, and charges more bytes. Up to 2.1 s the charge matches a real encoder at equal PSNR, on one clip (20% for 21%, 31% for 29%). Beyond, it is extrapolated, and the real encoder reached equal quality only as a mean of decibels, if at all. By the source's spread, at 15 frames/s about one still keyframe in four is over 1.6 s, and one in 40 over 2.1. Seed 1003, which froze, has one of about 3 s: it passes because its workload changed |
| That source's test works out the cost with the source's own constant | Slightly looser: it had a fixed 20% |
| `moves.rs` became `freezes.rs`; `crates/core/tests/recording`; the playout's last frames | As strict or stricter. Cases were only added, and the old stories run without the camera's help to the second home |
| The dialer's wait is compared with its own constant, not with 75 ms | Looser in form, as any value now passes. The wait itself fell to 65 ms, and fixed trials hold the freezes |
| The browser's dead entry dies just after it has answered | As strict: the first relay dialled is still dead, with the same limits. The old story was handed the places that a page gets from that answer |
| The browser heals within 10 s of an outage of 45 s | New, so nothing is weaker than it was. But **the limit was set after 2 s had failed**: it records what the viewer does, with a round trip of 150 ms and its page's relay dead, and is no target met |

## The ninth round

**Commit 6f848d5**, after three fixes: a relay owes nothing of a chain that was shown, a call spreads over no more relays than one home can
feed, and a rescue that is nearly done goes before a backlog. Real processes on a 32-core Xeon VM, two runs at a time on 12 cores each, with `thin`
beside them. New seeds and held-out traces. The list was fixed beforehand, and each ran once.

| Run, seed | Admitted, never | Frames made, saved, read back | Third copy in 1 s | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|---|
| `audit`, 88466569 | 354, 0 | 3,840, all, all | 86% | 1.0 s | 176 ms | none |
| `failover`, 65113969 | 510, 0 | 14,250, all, all | 89% | 1.0 s | 169 ms | none |
| `audit-still`, 56643399 | 40, 0 | | | | 168 ms | none |
| `moves`, 50921547 | 400, 0 | | | | 219 ms | none |
| `ingests`, 15648562 | 330, 0 | | | | 172 ms | none |
| `audit-full`, 69096543 | 213, 539 | 780, all, all | 19% | 0.8 s | 201 ms | none |
| `audit-full-8k`, 31378303 | 581, 628 | 2,339, all, all | 40% | 1.3 s | 201 ms | none |
| `audit-returns`, 60246961 | 663, 492 | 3,600, all, all | 17% | **6.2 s** | 171 ms | none |
| `audit-wipes`, 21022920 | 197, 0 | 36,000, all, all | 67% | 1.8 s | 168 ms | none |
| `thin`, 65077029 | **0**, 7 | 1,080, **367**, all | 39% | 8.4 s | void | none |

The judge found no broken promise either, and `audit_commands.py` passed 37 of 37. `audit_calls.py` and the doctored histories were not run again.

1. **`thin` admitted nobody, so it is void for viewers,** and the limit on a call's spread was not seen at work on the scenario that it was made for.
   No refusal came while the measure says there was room. In `sim`, seeds 910001 to 910020 admit 51 viewers, for 55 on ec05d95, and one admits none on either.
2. **Saving still pauses for over 2 s** in `audit-returns` and `thin`, as in the eighth round. *Open.*
3. **Sharp again within 1 s is still missed at p99:** at five of six faults in `audit` (up to 1.2 s), two of four in `ingests` (up to 1.2 s), and in `moves`
   (2.1 to 2.9 s). It was met at all six in `failover`. *Open.*
4. **Guards that fail:** `saving` in `audit-returns` (71%), `audit-full-8k` (96%) and `thin`; `sharp`, `fair` and `quality` in `audit` and `audit-wipes`;
   `sharp` and `fair` in `audit-still`; `sharp` in `moves`; `join` in `audit-full` (1,170 ms) and `moves` (1,070).

### Changes to tests and instruments since ec05d95

Nothing was loosened. The judge's rules, the link model, the scenarios and the draws of the trials are unchanged.

| Change | Verdict |
|---|---|
| `unsaved` no longer excuses a camera that exceeds its uplink, and the test of that excuse is gone | Stricter: it is as it was before the eighth round. Trial 101322 fails it again |
| Trial 5000010209 must pass whole; three more fixed trials; a test of the send history | Stricter |
| The dialer's wait must be at most 75 ms | Stricter: any value passed |
| Two more seeds of `thin` | Stricter: both freeze a viewer on ec05d95. The test does not ask that anyone is admitted, though its five seeds admit two to five |

## The tenth round

After the new playout, planner and congestion controller, `record = "fit"` and the archive. What the guides newly promise, and what checks it:

| Promise | Check |
|---|---|
| Two relays held a saved frame at one moment; it reads back at the level that its save names | `audit.py`, on `audit-fit` |
| The 500 ms on shared, policed and radio links, with the shortest delay, and with `floor = "low"` | `audit.py`, on `audit-links` and `crowd` |
| Outside the view, a tile that arrived counts, shown or not | `audit.py` |
| An archive that is down, damaged or all that is left gives no wrong answer, and a deletion reaches it | `audit_archive.py` |
| Voices survive a relay's loss; an ingest's failure loses nothing saved | Only the project's own tests |

Dev builds on 6 or 12 cores of a busy 32-core EPYC. New seeds, each run once. Every frame made was saved and read back.

| Commit | Run, seed | Admitted, never | Frames saved | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|---|
| c2d6ea8 | `audit`, 10570016 | 354, 0 | 3,840 | 0.8 s | 241 ms | none |
| | `failover`, 11036924: **void**, 8.9 ms late | 485, 0 | 14,249 | 0.8 s | 233 ms | none |
| | `audit-fit`, 95718267 | 80, 0 | 9,900 | 1.8 s | 92 ms | none |
| | `audit-links`, 89478217 | 156, 0 | | | 233 ms | none |
| | `audit-still --whole-keyframes`, 92852456 | 40, 0 | | | 233 ms | none |
| | `audit-full`, 52645998 | 211, 525 | 780 | 0.7 s | 233 ms | none |
| | `audit-full-8k`, 29738993 | 571, 610 | 2,340 | 1.0 s | 233 ms | none |
| | `audit-returns`, 18110826 | 670, 487 | 3,600 | **6.4 s** | 233 ms | none |
| | `audit-wipes`, 92184865 | 183, 0 | 35,999 | 2.1 s | 260 ms | none |
| | `audit-uneven`, 69984330 | 992, 0 | 3,200 | 2.1 s | 240 ms | none |
| | `crowd`, 50360634 | 259, 681 | | | 96 ms | none |
| | `site`, 32534441, which has no fault | 240, 0 | 14,401 | 0.6 s | 164 ms | none |
| d27cc9a | `audit`, 43790710: **void**, 5.7 ms late | 380, 0 | 3,840 | 0.9 s | 228 ms | none |
| | `failover`, 23520461 | 523, 0 | 14,250 | 0.7 s | 115 ms | none |
| | `audit-fit`, 75113509 | 80, 0 | 9,900 | 1.6 s | 78 ms | none |
| | `audit-links`, 27520111 | 156, 0 | | | 233 ms | none |
| | `audit-still --whole-keyframes`, 44274505 | 40, 0 | | | 233 ms | none |
| | `audit-full`, 91260851 | 225, 503 | 780 | 0.8 s | 131 ms | none |
| ebae209 | `audit`, 38367939 | 357, 0 | 3,840 | 0.9 s | 234 ms | **`sacrifice` in one cohort** |

The judge counted no violation. On d27cc9a `audit_commands.py` passed 37 of 37, `audit_calls.py` 5 of 5 and `audit_archive.py` 10 of 10.
All 15 doctored histories were caught, on a simulated `audit-fit`.

**Separate machines,** on 8c7210d: `cluster/power` (seed 48213977) cut down to 4 relays, with 263 viewers, three `"fit"` calls added and an S3 archive.
One relay was cut off, and two lost power, the first while etcd and the archive were cut off too. There was no breach, the longest gap was 212 ms,
and all 15,750 frames read back. Then every relay lost power at once, and three cameras were killed before the restart. They had been told of
373, 368 and 369 saved frames; 374, 372 and 373 were intact. A file written without a sync came back empty.

1. **The order of sacrifice is missed for `audit`'s phones** (a narrow view, 20 reports a second, LTE). The judge's guard gave 98.3 to 98.8% in all three runs,
   where 99 is asked. `audit.py`, which allows 3 degrees around the view, found 0.75, 0.91 and 1.09% outshone. *Open.*
2. **Saving can still be late.** `saving` fails in `audit-returns` (70%), `audit-uneven` (97%), `audit-fit` (94 and 96%; a frame waited up to 4.1 s)
   and on separate machines (97%). *Open.*
3. **Other guards that fail:** `sharp` and `fair` in `audit`, `audit-links`, `audit-still`, `audit-wipes` and `audit-uneven`; `sharp` in `audit-fit` and `crowd`;
   `quality` in `audit`, `audit-wipes`, `audit-uneven` and `crowd`; `stall` in `audit-still`, `audit-uneven` and some runs of `audit` and `audit-links`.
4. **Trial 5000022033** loses 66 saved frames by `audit.py` too. [promises.md](../docs/promises.md) names it. *Open.*

### Changes to tests and instruments since 8a60bcb

The existing scenarios, the trials' seeds and draws, and the limits on violations are unchanged.

| Change | Verdict |
|---|---|
| `saved_lost` counts a wipe in the 500 ms before a save, and `saved_early` asks for one moment | Sound. The excuse needs both named holders whole at the wipe, and a second failure, so no loss to one failure hides in it. `saved_early` is stricter. In trial 50004771 the 16 frames were whole on both holders by 9.445 s, and the wipes came at 9.520 and 14.538 |
| A `"fit"` save is judged at the level that it names; the sync log lists levels and ancestors | As strict: `record = true` is still held to the top level. Trials ignore guards, so only `uplink.rs` would notice too low a level |
| A stalled stream must export as one take, not two | Was looser: it no longer showed that frames after the stall are recorded. It counts them now |
| `nothing_behind_a_resting_head_outshines_the_focus` went with the old playout | That playout hid tiles, and the guard is now stricter. But no test asserted the guard; `uplink.rs` does now |
| The browser client's stories moved to `browsers.rs` | Three were lost and have been put back; two of them wait 4 and 8 s, for 2 and 5. A long outage must heal in 6 s, not 10 |
| The real encoder no longer cuts the base's keyframes, but the synthetic source does | **Most freeze tests have smaller keyframes, for their base, than ship:** about 0.4 s' worth, against up to 1 s. Hence `--whole-keyframes` above |

## The eleventh round

**Commit c38eaf7**, after the viewer's failover, the base's loss recovery and the recorder were rewritten. Until now nobody had checked
voices, the room, a failing ingest or a real browser from outside. `web/test/audit` does, through the embedding API and the commands alone.

| What the guides promise | Check |
|---|---|
| In a browser: no gap over 500 ms, no black region, one frame on the screen, never an older one | `freeze`, `black`, `mixed`, `order` |
| Voice is back within 500 ms; nobody hears themselves or someone muted; pointers go on | `silence`, `overheard`, `pointer` |
| Nobody is listed twice or lost; a removal and a lock hold on every relay | `list`, `let_in` |
| Voices are in the recording, without what was said while the camera was away | `recorded_silence`, `recorded_twice` |
| When a camera or its ingest fails, viewers are told, the call does not end, and the picture returns in about 1 s (2.5 by SRT) | `untold`, `status`, `freeze` |
| A camera that returns goes on in its take; a drain loses no frame; saved is saved, and exports in order | `new_take`, `drain_lost`, `saved_lost`, `export` |

Five windows use both transports: a guide without video, a speaker 120 ms away, a muted listener, and two whose pixels are read. Each voice is a tone that changes
pitch every 60 ms, which concealment cannot imitate. A removed viewer and a locked-out one keep trying to join, and `bench` plays three other calls.
Every 11 s one of four relays is killed, paused, wiped, drained, or cut off: wholly, in one direction, or from the other relays alone. In the second story the
camera is killed or falls silent, and its ingest is killed, drained, or paused and woken beside its successor. All 18 doctored histories were caught.

### Real processes

On 10 cores each of a 32-core EPYC that was overloaded with other work, at a high priority. New seeds, each run once; none was void.
Every frame made was saved and read back.

| Run, seed | Admitted, never | Frames saved | Longest pause in saving | Longest gap | Breaches |
|---|---|---|---|---|---|
| `audit`, 40518801 | 349, 0 | 3,840 | 0.7 s | 241 ms | **`sacrifice` in one cohort** |
| `audit-fit`, 40518802 | 80, 0 | 9,900 | 1.3 s | 79 ms | none |
| `audit-links`, 40518851 | 156, 0 | | | 265 ms | none |
| The same with `voices` 4 and 2, 62277152 | 156, 0 | | | 233 ms | **a gap of 540 ms in a voice** |
| `audit-returns`, 40518852 | 753, 408 | 3,600 | **6.4 s** | 145 ms | none |
| `failover`, 62277101 | 454, 0 | 14,249 | 0.6 s | 140 ms | none |
| `audit-wipes`, 62277102 | 184, 0 | 35,998 | 2.1 s | 190 ms | none |
| `audit-still --whole-keyframes`, 62277103 | 40, 0 | | | 233 ms | none |
| `audit-full-8k`, 62277151 | 593, 606 | 2,340 | 0.9 s | 106 ms | none |
| `audit-uneven`, 62277153 | 963, 0 | 3,200 | 1.6 s | 240 ms | none |

`audit_commands.py` passed 37 of 37, `audit_archive.py` 10 of 10 and `audit_calls.py` 5 of 5.

**Separate machines,** seed 83907214, at a tenth of the usual bitrates: 4 relays, 199 viewers, shared links, voices, eight recorded calls (three `"fit"`, on swinging uplinks) and an S3 archive.
One relay was cut off, two lost power (the first while etcd and the archive were cut off too), one could only send, and one was cut off from the other relays alone.
No violation; all 24,480 frames read back. The longest gap at a fault was 165 ms, and away from one 484. **One gap in a voice was 510 ms.** Then every machine lost power at once
under three cameras. Their takes read back unbroken: of one that was last told of 302 saved frames, 332.

### Browsers

Chromium draws in software here, and the whole story saturates 8 cores. Most runs were therefore short of CPU. All are listed. After the first four, the windows whose pixels are read were given a browser of their own.

| Runs | Void | Longest gap at a relay's fault | Longest silence | Breaches |
|---|---|---|---|---|
| Without the two windows whose pixels are read, and with less load, on 8 cores: four of `relays` (two with `ONLY=pause`), one of `ingests` | 2 of 5 | 235 ms | 262 ms | **`let_in` and `list`, once** |
| Whole, on 8 cores: seven of `relays` (one without reading pixels), four of `ingests` | 8 of 11 | 347 ms | **6.6 s** | **`silence` in all;** `black` once; `freeze` at a camera's return in three; voices missing or doubled in one MP4 |
| Whole, on the overloaded machine, where pages stood still for up to 3 s: one of each | | 1.9 s | 31 s | `freeze`, `silence`, `pointer`, `list`, and voices missing or doubled in the MP4 |

No run had `mixed`, `order`, `overheard`, `status`, `untold`, `new_take`, `drain_lost`, `saved_lost` or `export`.

### What broke

1. **A removed viewer got back in,** for under a second. It joined 0.4 s after the first home was paused, was live and on everyone's list, and was then put out again:
   once in about 800 tries, a third of them by the removed viewer. The relay had not yet heard the room's state. *Mended in 4d4f042:* a home's answer now names those who were removed.
2. **A page that is short of CPU loses voices for seconds,** with or without a fault, although every packet arrives. A packet's time is fixed before it is decoded. In those silences
   the decoder's output reached the page's thread a median of 75 to 850 ms after that time, when its fade was mostly over. 25fae65 does the same. *Changed since:* the time is fixed after decoding.
3. **Two gaps in a voice were just over 500 ms** at native viewers. A history keeps only the longest, so we do not know whether they were at a fault. In `sim` three seeds had at most 281 ms. *Open.*
4. **The order of sacrifice is still missed for `audit`'s phones:** 1.47% of still frames were outshone, and the judge's guard gave 97.7%. *Open.*
5. **Saving still pauses for over 6 s** in `audit-returns`. *Open.*
6. **Unexplained.** One of about a dozen sampled points was black in one screen, 200 ms after a fault, with every stamp right; the scene is nearly black at some of them.
   On the overloaded machine false alarms sent viewers to a relay that was cut off from the others, and the guide's list lacked three people for 0.9 s. Eight such faults on another machine did not repeat it.
   *The list has since been [explained and fixed](bugs/list-lacked-people-after-a-failover.md).* The black point has not come again. The check calls a point black below 3 of 255. In 3,124 screens
   of the same scene and window without a fault, the darkest was 23 when sharp and 13 on a link so thin that the base was mostly shown. So the scene alone is ruled out at those qualities. The coarse picture
   just after a failover may reach 3, but that was not shown.
7. *Fixed during the round,* having been found on 25fae65: what was said while a camera was away was mixed over the seconds before it in the MP4; and a viewer
   120 ms away was told that it was `lost`, and not that the camera was reconnecting, in 11 of 15 drops.
8. **By SRT the picture returns 2 to 3 s after the camera,** where the guide said about one. The guide was changed, and this check's limit with it, from 2 s to 3.5. The system was not.

Not covered: Firefox, a phone or a GPU under faults; the room of a tour; `panorelay serve`; RTMPS; two failures at once in a browser; and commits after c38eaf7.

### Changes to tests and instruments since 5601e15

The judge's limits, the link model, the existing scenarios, and the trials' seeds and draws are unchanged.

| Change | Verdict |
|---|---|
| The viewer's unit tests of doubt, silence and stranding went with their mechanism | As strict now. A lower bound on stranding and two stories were lost, and have been put back. New scripted tests of outages and failovers are stricter |
| A new test, of a viewer that finds both its relays dead after its own outage, allows 1,460 ms. It had first failed at 500 | Fair: no promise gives 500 ms after a viewer's own outage, or after two failures. But the limit records what the viewer does, and is no target met |
| The tests of egress budgets and copying became those of one token bucket | As strict. The limit was held only to 5% for a time, and is now held exactly |
| Parity: "exactly what it cannot restore is retransmitted" | **Looser,** in cost alone. Needless retransmissions passed for a time, and are now bounded at 55% of damaged frames, where the test asked for none. All that is missing must still come |
| No parity without loss | **Looser,** in cost alone: the first 100 frames may have some |
| At most 256 copies of the base wait, not 8 | A change of design, and the test follows the constant, as it did. Nothing now limits copies in an overflow to a few; scripted tests of overflows hold the freezes |
| A new ingest sends every missed frame before the older part of a chain | As strict: the same exact comparison, of a new order that was the purpose of the change |
| The other tests of loss recovery, of overtaken packets and of a rescue | Replaced by ones as strict, or stricter |
| A flood of pointers passes under 50, not 300; `serve` has a far viewer; more trials are fixed tests | Stricter |

### After the last fixes

On 1ad91f6, one run each, on new seeds. None was void, and none broke a promise.

| Run | Seed | Longest gap or silence, ms | Frames saved and read back | Guards that fail |
|---|---|---|---|---|
| `audit` | 2870293 | 241 | 3,841 | `sharp`, `fair`, `quality`, `stall`, `sacrifice`, `join` |
| `audit-fit` | 2870294 | 78 | 9,900 | `sharp` |
| `audit-links` | 2870343 | 144 | | |
| `audit-returns` | 2870344 | 183 | 3,600 | `saving`: a pause of 6.5 s |
| Browsers, as relays fail | 2870292 | 250 | | |
| Browsers, as ingests fail | 2870292 | 159 | | |

`audit_commands.py` passed its 37 cases, and `audit_archive.py` its 10. The separate machines were not run again.

No voice was lost and the removed viewer never got in, but these runs are weak evidence for either fix: pages were seldom stalled, and there were only 118 attempts.
The test that 4d4f042 changed was reviewed, and is stricter than before. **Still open,** from reading: a removed viewer that presents a ticket, which
lasts ten minutes, is not checked by a home. A shard with no viewer of the call admits it until the room's state arrives.

## The twelfth round

**Commit 02d1a9f**, after about 120 bugs of caaae12 were fixed, against [the frozen list of 80 promises](../docs/dev/promise-list.md). The checker wrote none of the fixes, and its scripts are kept apart from the project.
Every node was its own process, most runs on four cores while `make test` ran on others. Only the browsers' first runs were void, and only they were repeated. **No saved frame was lost, and no read or picture was wrong.**

| Runs | Seed | Breaches |
|---|---|---|
| The driver: a keyed cluster of 3 to 5 relays under 28 kinds of fault, with long and short recorded calls | 398959400 | **1**, **5** |
| | 398959401, 398959406 | **4** |
| | 398959403, a full cluster | **3**, **5** |
| | 398959402, 398959404, 398959405 (full) | none |
| Twelve scenarios for `bench` | 44328822 | The order of sacrifice on phones, at 1.6% and 2.5%, which is a known issue. **3** on thin links |
| New: readers on both sides of a partition, of one relay in three and of two in five | 44328822 | none |
| New: eight faults of a disk; clocks 45 s to 400 days off; eight kinds of hostile peer | 44328822 | none |
| New: a lock, a removal and a revocation just after each of six faults, and lapsed tickets | 44328822 | **6** |
| One relay of three throttled for a minute | 44328823 | **1**, **5**. Two reads of takes that were never saved then failed aloud, after two disks were wiped. On caaae12, none |
| `audit_commands.py`, `audit_archive.py`, `audit_calls.py` | | none in 37, 10 and 5 cases |
| Browsers, as relays and as ingests fail, side by side. **Both void:** the load driver ran late | 44328822 | none. The longest gap at a relay's failure was 271 ms, and in a voice 315 |
| The same, one after the other on 16 cores, and valid | 44328822 | none. 208 ms, and 180 in a voice. The picture was back within 1 s of its camera |
| The 123 scripts that reproduce the bugs | | Five still show theirs: freeze-5, -7 and -8, promises-8 and -9. That of ingest-13 could not set up its case |

Nine scripts were ported to new flags and formats. Each port only adds a flag or a step, and eight showed their bug on caaae12. That of archive-16, which depends on a race, did not in its one run there.
In `storms` the judge's `storm` guard failed, at 2.2 times: the camera's uplink had doubled 0.3 s before the storm.

The new runs were first tried on three overloaded cores, with seeds 11 to 14. On caaae12, partitions gave short reads, wrong clocks erased recordings, and removed viewers and lapsed tickets got in; the disks broke only timings, in a void run;
and two of its six runs stopped the driver, the one with hostile peers among them. So nothing shows that the runs with disks or hostile peers would have caught the old bugs. Of nine runs on a build from shortly before 02d1a9f, two were void, with freezes and gaps in voices.
They showed breaches 2 and 6, and gaps after a short take's last frame while it waited to be saved. One check was mended then: "found no recording, but whole takes may be missing" is a read that fails aloud.

### What the twelfth round broke

None of these was a known issue at 02d1a9f.

1. **New takes were never saved while one relay of three could receive only 150 kB/s,** though the other two were healthy: 3 and 4 of 36 short calls. Others took up to 13 s to their first save. `publish` said so and exited 1.
   The camera changed its second home every 2 to 4 s, apparently blaming it for the new wait for a third relay. caaae12 saved them all.
2. **A relay that was isolated while a call was locked admits newcomers by the shared link** for about 0.2 s after it returns, and they stay. A script that knocks just then got in four times of four.
3. **Gaps in voices:** 0.6 to 1.5 s for all twelve listeners in a full cluster under partial faults, and up to 677 ms in the script of promises-9. On links of 2.5 times the base, where voices now give way to it, some of four speakers go unheard for up to 21 s.
4. **Saving pauses for 2.0 to 3.2 s,** against a limit of 2, when a home is throttled, or cut off in part.
5. **Viewers were not told that a take had ended.** Most waited on a take of breach 1. One joined at a home that had been deaf at the end: it was shown five stale frames, and then waited until it left. The check counts that as a freeze too.
6. **A relay that was cut off from its peers sent a removed viewer three frames,** all made before the removal, once in 532 tries.

Not covered: `tour`, turns, Firefox, `serve` and S3 under faults, a disk that loses what it had not synced, and commits after 02d1a9f.

## The thirteenth round

**Commit 8d2a4be**, after fixes for breaches 1, 2 and 5 above, freeze-6, freeze-7 and promises-6. The checker again wrote none of the code. Each run had four cores, and was made once. None that ended was void.
**No saved frame was lost, no read or picture was wrong, and no viewer froze.**

| Runs | Seed | Breaches |
|---|---|---|
| The driver | 325911144, 325911145, 325911149 | Saving paused for 2.0 to 2.9 s, a known issue |
| | 325911147 | The same for up to 3.2 s, and **2** |
| | 325911148, a full cluster | Gaps of 1.0 s in a voice for 6 of 12 listeners, a known issue |
| | 325911143, 325911146 (full) | none |
| Twelve scenarios for `bench` | 36212349 | The order of sacrifice on phones, at 1.5% and 1.7%, a known issue. On links of 2.5 times the base, all 40 viewers missed some voice for 6 to 25 s, as voices give way to the base |
| One relay of three throttled for a minute | 44328823 | Every take was saved and every viewer told of its end, where 4 and 8 were not. But 23 of 36 first saves took over 2 s, and up to 7.9: the known wait for a third relay, which the driver does not count |
| A lock while one home of three relays is isolated | | none: nobody got in on its return |
| New: a lock while both homes, of five relays, hear only each other | | **1** |
| The scripts of freeze-6 and -7, access-2, -13 and -14, and recording-1 | | none. That of freeze-7 failed on 02d1a9f |
| Readers on both sides of a partition of one relay in three; eight kinds of hostile peer | 36212349 | none |
| A lock, a removal and a revocation just after each of six faults | 36212349 | In 2 of 528 tries a removed viewer got one frame while a relay was cut off, the known issue: once by a kept ticket, and once on the connection that it had |
| Faults of a disk; a partition of two relays in five; wrong clocks | 36212349 | **No result:** stopped unfinished, for lack of time |

Two scripts of the twelfth round were also run a second time on 02d1a9f, not by this checker. That of promises-9, which had failed on a loaded machine with 9 frozen pictures, passed once on quiet cores, with a longest gap of 440 ms.
Its failure stands. That of ingest-13, which had crashed with a refused connection, passed when run alone.

### What the thirteenth round broke

Both are now known issues, and neither has a test yet.

1. **Two homes that were cut off together while the call was locked admit a newcomer by the shared link as they return.** The first knock got a ticket, and 258 frames, and was still in 6 s later. From 0.1 s on, knocks were refused.
   The fix of the twelfth round's breach 2 acts only at a home that has heard nobody, and these heard each other.
2. **Saving paused for 6.6 s** in one of three recorded calls, while one relay of three was isolated again and again for 5 s, for under half a second each time. The known issue had at most 3.2 s. The cause was not sought.

The table gives only breaches of the list's promises. The judge's own guards of age, sharpness, saving and the like failed in most of these runs, and were not looked into.

Not covered: what the twelfth round left out, browsers, the three audits, and the other scripts that reproduce the bugs.

## The fourteenth round

**Commit 302f15b0**, after the fixes for most of the known issues. Some runs were of 77899af, a little earlier, and some of e3b874c3, which added changes to cameras' uplinks and to thin links. The checker again wrote none of the code.
Most runs had four cores. **No saved frame was lost, and no read or picture was wrong. On 302f15b0 no viewer froze at one relay's failure; on e3b874c3 ten did.**

| Runs | Commit | Seed | Breaches |
|---|---|---|---|
| The driver | 302f15b0 | 527797568; 527797571 and 527797573 (full) | **1** |
| | | 527797569, 527797570, 527797572, 527797574 | none. Saving paused for at most 1.8 s |
| | e3b874c3 | 527797570 | none |
| | | 527797573 (full) | **4** |
| Four throttled relays in turn, in a full cluster, judged only by `bench` | 302f15b0, e3b874c3 | 527797601, 527797602 | No freeze. A voice stopped for 1.2 s once, on 302f15b0 |
| Twelve scenarios for `bench`, and six of them again | 302f15b0, e3b874c3 | 58644174 | **2**, both times |
| Failing disks, wrong clocks, partitions of one relay in three and of two in five, the room, hostile peers | 302f15b0 | 58644174 | none |
| The same with fewer viewers | 77899af | 501 | none. Wrong clocks gave **no result** |
| New: a firewall that rejects; homes from backups, put back in three ways; every archive object damaged once; a take reopened while the archive is down; rival cameras beyond a cut; 45 and 100 s away from a locked call; a camera that sends more than a relay's egress; eight random mixes of cuts, deaths and backups under reads | 77899af, 302f15b0 | 501 to 503, 5110 to 5131, 58644174 | none |
| A lock while one home is cut off, or both | 77899af, 302f15b0 | | none |
| Browsers, through failures of relays and of ingests | 302f15b0 | 58644174 | none |
| The three audits | 77899af | | none in 52 cases |
| The 68 scripts of access, archive, recording, promises and freeze | 77899af | | freeze-5, in 1 run of 48: a known issue |
| Those of freeze | e3b874c3 | | freeze-2, in 1 run of 26, for 511 ms: a known issue. freeze-5 passed |
| `swing` | 302f15b0 | 58644174 | **3** |
| `tour-light`, with 6,000 viewers on real processes and 20,000 in `sim` | 302f15b0 | 58644174 | none. Gaze lag was 4.5 ms at p99. The relay that died had 1,521 and 5,050 viewers |

Four runs on 77899af were spoilt when the checker started all three audits, over 50 clusters, on five busy cores. `audit_commands.py` had 14 cases wrong and `audit_calls.py` one, by freezes and by commands that failed aloud, and both then crashed.
Wrong clocks and one restore from backups stopped at "no relay answered". The two audits passed when run again a few cases at a time, and the others are in the table.
The first run with damaged objects failed by the script's fault: it spoilt the repairs too, so after four copies the relays stopped uploading, said so, and kept every frame, as the guide says.

### What the fourteenth round broke

1. **Voices stopped for 0.7 to 0.9 s** for 4 of 132 listeners. One stayed with a relay that lost half of what it sent. Three were in full clusters, on a relay with few other listeners, and probably lost a speaker who had changed relay.
2. **On links of 2.5 times the base, all 40 viewers missed some voice for 6 to 26 s,** as in earlier rounds. Voices give way to the base.
3. **97.7% of turns were sharp in time** on links that swing, for a promise of 98%. One run before the fixes had the same.
4. **All ten viewers of a call froze for 2.3 to 2.8 s** when what its ingest sent was throttled, in a full cluster of five. The camera left that ingest only after 3 s, and saving paused for 4.9 s. It had changed homes four times in the fault before.
   On 302f15b0 the same seed held, but its faults fell on other relays. The cause was not found.

### The judge's guards

They failed in 16 of the 19 runs, most of which overload links or egress on purpose. Those of sharpness and saving are old. `age` fails much more often than it did.

| | caaae12 | Now |
|---|---|---|
| The driver, seed 527797569: focus sharp; saved within 1 s | 7%; 84% | 5%; 94% |
| `brief`, on real processes | Every guard holds | `age` fails, at 316 ms for a limit of 300 |
| Of the twelve scenarios in `sim`, how many fail `sharp`; `age` | 7; 3 | 6; 9, on 77899af |

The delay is probably the price of the deeper buffers that keep thin links from freezing. No row of the list limits it.

Not covered: `tour` at its full rates, and the scripts of cluster, relay, ingest and player.

## The fifteenth round

**Commit 49dcefba**, a short round after the last fixes. The checker again wrote none of the code. Each run had four cores of a busy machine, and none was repeated.
**No saved frame was lost, and no read or picture was wrong. Ten viewers again froze at a throttled ingest.**

| Runs | Seed | Breaches |
|---|---|---|
| The driver | 567100892, 567100898 | **3** |
| | 567100893 to 567100897 | none |
| The driver's cases of the fourteenth round | 527797568, 527797571 | none |
| | 527797573 (full) | **2**. Nobody froze, but the throttling fell on another relay than before |
| Ten throttled relays in turn, in a full cluster of five | 567100910 | **1**, **2** |
| Twelve scenarios for `bench` | 63011210 | **4** |
| Failing disks, and partitions of one relay in three and of two in five, with readers on both sides | 63011210 | none |
| 37 scripts: cluster-1 to -4, relay-1 to -9 and -11, ingest-1 to -12, player-1 to -9, promises-4 and -5 | | none |
| promises-9 | | **No result:** its run was void |
| relay-10 | | **No result:** it was stopped when time ran out |

### What the fifteenth round broke

The first two were in no known issue when they were found.

1. **All ten viewers of a call froze for 2.5 to 3.2 s** when what its ingest received was throttled to 150 kB/s, at the run's first fault. The camera had never changed homes, and left that ingest only after 4 s.
   At the later faults nobody froze. The run's longest pause in saving was 7.4 s. The cause was not found.
2. **Voices stopped for 0.6 to 1.0 s in full clusters:** for 8 of 12 listeners in that run, and for 5 of 12 in another. Those five were all on one relay, to which four had just moved at a plain kill and restart. A history does not say when a gap was.
3. Voices stopped for 0.9 to 1.0 s for three listeners, who had all stayed a while with a relay that lost half of what it sent. That is a known issue.
4. On links of 2.5 times the base, all 40 viewers missed some voice for 4 to 25 s. That is a known issue too.

The judge's guards failed in 15 of the 19 runs of the driver's new seeds and of `bench`, and `age` in 11 of them. They all held in `brief`.

Not covered: wrong clocks, the room, hostile peers under load, browsers' audits, the three other audits, `swing`, `tour`, and the remaining scripts.

## The sixteenth round

**Commit 83272acc**, and 1c125392, a little earlier. The checker again wrote none of the code. Most timed runs had four cores of a busy machine.
**No saved frame was lost, no read or picture was wrong, and nobody froze at one relay's failure, not even at the throttled ingests of the last two rounds.** Commits after 83272acc were not run.

| Runs | Commit | Seed | Breaches |
|---|---|---|---|
| The driver | 83272acc | 35611130 to 35611136 | **1**, in 35611131 |
| Ten throttled relays in turn, in a full cluster of five | 83272acc | 567100910, 35611148 | **2**, in both. The longest gap in a picture was 325 ms |
| Twelve scenarios for `bench` | 83272acc | 3956792 | **2**, **3**, **4** |
| Failing disks, wrong clocks, both partitions, the room, hostile peers | 83272acc | 3956792 | none |
| `swing` | 83272acc | 3956792 | none: 98.07% of turns |
| Browsers, through failures of ingests; of relays | 83272acc | 3956792 | **5**; none. The relays' first run was **void**, as its load ran late |
| New: one disk from a snapshot with another relay down; `chown` after a crash; collected tickets and two deaths; a guide whose relays are cut off from both homes. Each of these fails on the code before this round's fixes | both | 30689003, 3956792 | none |
| New: a drain, or rolling restarts, and then a kill; tickets from before a lock and a removal | both | those, and 30689004 to 30689006 | **6**. One read **failed aloud** on three overloaded cores, with "no relay answered" |
| The fourteenth round's backups, damaged objects, rivals, absences and random mixes | both | the same | none |
| The three audits; a lock while one home is cut off, or both | 1c125392 | | none in 52 cases and two scripts |
| All 123 scripts. Those of ingest ran only on 1c125392 | 83272acc | | freeze-2, in 1 run of 26: a known issue. Beside other work on three cores player-5 **failed** and player-6 gave **no result**; alone, both passed |

The first guide in a cluster of three failed by the script's fault: it had no standby, as a real guide has. With one it held.
After a drain for good and a kill, `list` and reads of whole calls fail aloud, as before: a drained relay counts as down while it is listed.

### What the sixteenth round broke

The first, the third and the fifth were in no known issue when they were found. "Before" is the same seed on the code before this round's fixes.

1. **Saving paused for 2.1 s,** for a limit of 2, while a relay sent only small packets. Before: 2.5 s.
2. **Voices stopped for 0.6 to 0.9 s** for 12 of 24 listeners in full clusters whose relays were throttled. On links of 2.5 times the base, one of 40 missed 0.8 s, where all had missed seconds.
3. **A storm raised a call's egress 1.51 times** in `brief`, by the judge, for a limit of 1.5. Before: 1.56.
4. On phones 1.06% of still frames had a sharper tile outside the view, by the judge. That is a known issue. Before: 0.79%.
5. **A page froze, and heard no voice, for 0.8 s,** about a second after its picture had returned from an ingest's drain. Its own thread stalled for that long, so it may be the machine. Before, that run had a freeze and four silences.
6. A removed viewer's second window got live frames in a locked call, also a minute later, when before it was refused. And a removed viewer watched on while the guide could reach neither home, which the guide was told. Both are known issues.

The judge's guards failed in 17 of the 19 runs of the driver and of `bench`, and `age` in 9 of them.

After the last fixes, one of the developers repeated a part on 591947e5 with seed 75393822: one run of the driver, eight of the cases on backups, snapshots, restarts and damage, and eleven scripts on recording. None broke a promise.

Not covered: `tour`, a camera that outruns the relays' egress, and a voice that never comes back, which no check here can see.

## The seventeenth round

**Commit 5fdcc5cd**, after the last fixes, and three commits a little earlier. The checker again wrote none of the code. Timed runs had four cores each, and browsers eight; the earlier commits ran on an overloaded machine. No run of the driver or of `bench` was void.
**No saved frame was lost, no picture was wrong, no read left a frame out in silence, and nobody froze at one relay's failure.** The page that stalled in the last round did so again, and once a third replica was not made.

| Runs | Commit | Seed | Breaches |
|---|---|---|---|
| The driver | 5fdcc5cd | 357144068 to 357144074 | **2**, in 357144070; **3**, in 357144071 (full). The longest gap in a picture was 233 ms |
| Twelve scenarios for `bench` | 5fdcc5cd | 39682674 | **3**, **4** |
| The driver, with five kinds of failing disk | 5fdcc5cd | 39682681 | none |
| Browsers, through failures of ingests | 5fdcc5cd | 3956792 | **1** |
| | | 3956792 again, when the machine was quieter | none |
| | | 39682674 | none |
| Browsers, through failures of relays | 5fdcc5cd | 39682674 | none |
| New, a tester's *storms*: reads, listings, deletions and expiry on both sides of cuts, through power cuts, failing disks, backups and wrong clocks. Those marked * overlap their faults | 5fdcc5cd | 39682675, 39682677\*, 39682678, 39682680\* | **9**, in 39682680 |
| | 5fdcc5cd; d495e69c | 39682680\* again, five times on each | none |
| | 99fb5b25 | 170101, 170103\* | none |
| New: locks, removals, and revoked and expired tokens, while relays and the camera fail | 5fdcc5cd; 99fb5b25 | 39682676, 39682679; 170102 | none |
| 51 cases from the testers' scripts, below: most of those on lost data and wrong answers | 5fdcc5cd | | **5**, **6**, **7**. The others pass |
| 49 such cases | 99f86b1a | | **8**. Three more **failed** whose fix came later, two by a silent short read; they pass on 99fb5b25 and 5fdcc5cd. One gave **no result** |
| Those three, and four with made-up relays and holders | 99fb5b25 | | none |
| The 55 scripts of access, archive, cluster and recording | 99f86b1a, 5fdcc5cd | | none. Four gave **no result**, below |
| Those of freeze and promises | 5fdcc5cd | | none in 17 |
| Those of relay and ingest; of player | 99fb5b25; 4a825d47 | | none. ingest-13 gave **no result**, since its own sender raises an error as it ends; on 4a825d47 it did so again, and its verdict was a pass |
| `audit_calls.py`; the other two audits, four cases at a time | 99fb5b25; 4a825d47 | | none in 52 cases |

archive-3, -9, -17 and -19 gave **no result** as they are. They wait for relays to drop what is archived, which relays no longer do for a folder on their own machine. Copies that add `--trust-archive-disk`, and change nothing else, pass on 99fb5b25 and 5fdcc5cd.
A first try with `--archive-is-apart` gave no result either. The tester's case that gave none waited for an MP4 of half a visit, which `serve` now refuses. A copy that takes a refusal for an answer passes on 4a825d47 and 5fdcc5cd.

### What the seventeenth round broke

The second, the seventh and the ninth were in no known issue when they were found.

1. **A page froze for 0.9 s, and voices stopped for 0.7 to 0.8 s,** a second after the camera had returned from an ingest's drain. Its thread stalled for 801 ms, and for 739 ms after the camera was killed. The MP4 has both silences.
   That is [the last round's stall](bugs/a-page-stalled-after-an-ingests-drain.md) on the same seed, so d495e69c, which keeps shaders across takes, has not cured it.
   A second run of that seed on a quieter machine had no freeze, and that page stalled for at most 119 ms. So load may matter, but the first run stands.
   In all three runs the two pages that read their pixels back stalled for up to 1.1 s while the camera was away or only just back, which no check counts.
2. **Saving paused for 2.2 s,** for a limit of 2, while a relay sent only small packets. The last round had 2.1 s at the same kind of fault.
3. Voices stopped for 0.5 to 0.8 s for 4 of 12 listeners in a full cluster, and for 511 ms for 1 of 40 on links of 2.5 times the base.
4. On phones 1.11% of still frames had a sharper tile outside the view, by the judge.
5. An abandoned take needed `--partial` after two disks were replaced in turn during an upgrade from d495e69c.
6. A camera of 60 frames/s with a coarse clock was said to have dropped 94 pictures, and had lost none.
7. During an upgrade, `status` through a relay of d495e69c calls a relay ready that still reads its disk, and that commit's own `status` fails on the word `starting`. The guide says to ask an upgraded relay.
8. Takes were exported out of order after a camera's clock was set back, and `expire` failed, aloud, on a take whose homes had both been removed. Both are known issues, and were not run again.
9. **79 saved frames had no third replica** 30 s after the last fault, among six relays with spare egress. They were the end of a take whose camera had changed homes three times during overlapping cuts, and both of its last homes had them.
   The cause was not found. It was one run in six of that seed, and none in five on d495e69c, which is too few to say whether it is new.

The judge's guards failed in 17 of the 19 runs of the driver and of `bench`, and `age` in 9 of them. They all held in `brief` and `voices`.

### The testers before this round

Ten testers who had written none of the code attacked real processes, and made 63 reports, a few of them of one bug. The [journal](README.md) has the bugs, and the README has those that are still open.

| Tester of | Commit | Reports | The worst |
|---|---|---|---|
| Every promise, with drivers of its own | d495e69c | 9 | `status` was clean too early, so replacing disks by the guide lost 75% of the saved frames |
| The operator's tools | d495e69c | 12 | Removing relays in turn by the guide lost every saved frame |
| Cameras, pages and `serve` | d495e69c | 10 | A paused relay put a guide's old decisions over newer, and opened the lock |
| The fixes to cameras; to their clocks again | 4436b2aa; 99fb5b25 | 5; 2 | A clock that stepped back put sound out of step for good |
| The fixes to reads; to lost disks | 4436b2aa; 99fb5b25 and later | 7; 4 | A home from a snapshot ended a take early in silence; a camera that woke brought back a lapsed lock |
| The fixes to drains | 51037fca | 5 | Rolling restarts filled the disks with spare replicas |
| The fixes to member lists | 736c8b90 | 6 | During an upgrade a lost relay was forgotten, and a read left its take out in silence |
| The fixes to publishing | b4a7aad2 | 3 | A camera flooded a thin shaper for good, and gave frames up |

Many of the later seven testers' finds were caused by the fixes for the first three's. The driver and `bench` had shown none of the worst, so their passing says little of an operator's procedures.
The first tester also ran the driver (7101 to 7104) and eleven scenarios (7103) on d495e69c. Voices stopped for up to 764 ms on thin links, and in `returns` frames waited up to 26 s to be saved, in both runs of that seed and not with 7105.

Not covered: `swing`, `tour`, hostile peers under load, throttled relays in turn in a full cluster, Firefox under faults, and a voice that never comes back. The last fixes, from 932e02f7 on, were run by these scripts but hardly attacked anew.

## The eighteenth round

**Commit bcfcd05e**, the first with the catalog and the spool, built in the dev profile. The checker wrote none of the code. Static clusters got their catalog from `scripts/with_catalog.py`.
The machine was busy, and two or more runs shared four cores, so void runs were mostly not repeated. Their timings do not count, but their pictures and frames do.
**No saved frame was lost, no picture was wrong, and no read left a frame out in silence. Nobody froze in a valid run.**

| Runs | Seed | Void | Breaches in the valid ones |
|---|---|---|---|
| The driver | 659794655 to 659794661 | 4 of 7 | **1**, in 659794658 (full) |
| Twelve scenarios for `bench` | 73310517 | `blink`, `brief` | **1**, in `talk-thin`; **2**, in `returns` |

1. **Voices stopped** for up to 680 ms for 10 of 12 listeners in a full cluster, and for 520 ms for 2 of 40 on thin links. Both are known issues. On thin links 06bdbae had 565 ms for one.
2. **Fifteen frames were still unsaved 15.5 s after they were made,** when the run ended, against a limit of 15 s. 06bdbae kept within it on that seed. In a second pair of runs, both void, the
   longest waits that were sampled were 13.5 s now and 12.1 s before, and in the simulator 12.7 and 12.6 s. So it is not known whether this has become worse.

The first run of the driver failed, since a list of all calls no longer named each take's homes. That was mended meanwhile. A later one found takes twice: cameras of the failed run had left them
in the default spool, and the next run's relays had the same addresses. Give each run an empty spool.

### The tests that the catalog changed

The checker also read every fault test of recording and of the cameras that had changed since 06bdbae, and ran what had been dropped or eased.

| Changed | Run as it had been | Now |
|---|---|---|
| A camera that reuses a take's number was given a secret of its own | Failed: it was told that the old take's frames were saved | The uploader has its check again |
| Two tests listed one call in place of all | That had hidden the missing homes | Restored |
| The clock's tests allowed one frame in place of 40 ms, a wait of 0.21 s in place of 0.15, and less jitter | Failed only at 15 frames/s, by up to 84 ms | Strict at the other rates, and a known issue |
| They left out a slow clock of the pictures alone | Failed in 2 cases of 20: sound ran up to 10 s apart in 20 s, without a word | It is named |
| A take with 4,200 gaps, a kept size, late sound at a step back, and a camera that dies beyond a cut were no longer tested | Passed | Restored |
| Far viewers in 8% of loss had to get through four seeds, and then through seven of sixteen | One seed in five freezes, with 06bdbae too, so the four were luck. With `playout.max_repairs=0ms`, nine of ten did | Kept, with a bound on all their freezes |
| The tests' network no longer loses a dial that is on its way when a relay starts | One test waits 2 s for the next dial. QUIC would send it again, and the camera's code for dialling is unchanged | Kept |

Six limits of the catalog had no test, and now fail as known issues. Three of them are reads that are short in silence.

Not covered: zones, overload, locks, browsers and ingests on real processes, and an outage of the catalog during these runs.

## The nineteenth round

**Commit f9d88b14**, which also admits by CPU, as a release build on 28 otherwise idle cores, with the new seed 51870233. **All 26 promises that the check covers held in all 19 runs, and none was void:**
5.0 million pictures, 95,607 saved frames and 723 checks of reads. The seed of the eighteenth round was not run again, so its two breaches are neither confirmed nor cleared. It covers no more than that round did.

## The twentieth round

The two runs that broke P20 and P41 in the eighteenth round were repeated on a56f7046 on eight quiet cores, and broke nothing.

**Commit 04cf0f19**, a release build without a profile, ran the new seed 30797298 beside the browser tests. **25 of the 26 promises held in all 19 runs, and none was void.**
P41 was broken in two random runs, where five listeners lost a voice for 720 ms. That was not traced.
