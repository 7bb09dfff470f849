# From one failed trial in 200 to three in 10,000

**Problem.** On commit 1ac2b3b, 49 of 9,840 [random trials](random-trials.md) failed, 45 of them by a freeze. We had blamed the
size of the base's keyframe. [Halving it](base-keyframes.md) helped, but replaying the seeds packet by packet showed that most
had other causes, a few seeds to each.

**Method.** Sweep 10,000 to 24,000 seeds, trace the failures, mend their causes, sweep again. No limit was moved. All figures are
simulated. Each row has several changes, so none of them has a figure of its own.

| Changes | Failures in the next sweep |
|---|---|
| None | 49 of 10,000 |
| A relay's signs say whether it is live, dry, queued or alone, and echo the viewer's last report. Rejoining is quick. Egress serves the earliest deadline first | 25 of 10,000 |
| A viewer that is about to freeze is rescued before all else. No tiles go to one unheard for 120 ms. A connection idles for 30 s, not 10, before it ends | 15 of 10,000, **but 25 on new seeds** |
| Halved keyframes. The standby offers what it has. After a stall, a frame is shown early | 19 of 20,000 |
| Repairs get a head start. A relay's claim on its link counts the frame that completes a halved keyframe | 12 of 20,000 |
| Both old paths are kept until a new one has answered. The base is never trickled past the estimator | 6 of 20,000, and 11 of 24,000 |
| Commits ae8bd2a and 681902b | 0 of the first 10,080; **8 of 25,230 new ones** |

**What the causes had in common.** A viewer could not tell a dead relay from a busy one, a starved one or its own bad link, and each
needs another answer: leave, wait, ask the standby, or send less. Silence looks the same in all four.
Having the relay say which it is, and echo the viewer's report to show that the way up works, replaced the guess.

**Bugs found on the way.** The first three showed only on new seeds.

- What a relay held of an old take was credited to the camera's new one.
- A viewer was handed over to a standby whose state was stale.
- A recorder's stream could collapse, as nothing bounded what it had unconfirmed.
- The estimate for a second trunk, or for a relay that had been paused, grew to gigabits, as nothing came back to correct it.
  Its growth is now capped, and there is a budget for what is sent blind.

**What failed.**

- Repeating the base blindly, oldest frame first.
- Knocking at a new door every 65 ms.
- A reserve share of 0.45 in admission.
- A longer shield for viewers that have just moved.
- Reserving twice a recording's rate in admission. It would refuse viewers in clusters that have room.

**What the last row does not show.**

- Three of the changes also changed what the trials exercise. Their outages no longer outlast a connection, so a story with one of 32 s
  covers that. Their cameras halve keyframes, as ours does. They never drew regions or moves to even out load.
- Seeds that were debugged against say little: the honest rate is that of the new ones, about 3 in 10,000, all freezes.
- Two seeds failed in other ways on earlier commits, and had no fix of their own. In 116516 two holders failed 7.5 s apart with less egress than the
  recording needs, and a frame was lost. In 101322 the camera's uplink was below its rate, and saving stalled.

[near-misses.md](near-misses.md) goes on from here.
