# Full uplinks and overflowing buffers

**Problem.** With nothing failing, saving paused behind a policer, viewers froze behind a jittery or lossy uplink, and viewers who joined one thin link together froze.
Earlier attempts had changed constants and priorities. This time we logged every packet, each sender's state and what each home held, and read failing seeds.

All figures are simulated, with the scenarios of `crates/lab/tests/uplink.rs` and `freezes.rs`. Changes were chosen on seeds under 500. This table has seeds from 10,001 or 20,001 on.

| Uplink | Runs | With a freeze | With a pause over 2 s | Over 3 s | Longest pause, s |
|---|---|---|---|---|---|
| A policer that the tracks just fill | 200 | 0 | 13 to 1 | 6 to 0 | 8.3 to 2.5 |
| 4 to 9 Mbit/s that lose 5% | 200 | 0 | 15 to 5 | 9 to 0 | 10.4 to 2.4 |
| Jitter, batches and reordering | 200 | 5 to 1 | | | |
| 15% lost in runs | 400 | 31 to 15 | 46 to 34 | 3 to 7 | 3.2 to 4.1 |

Nothing was kept for viewers who join a thin link.

## Saving on a full uplink

The pauses hid a larger fault. Behind the policer a run's latest frame was saved after 9 s on average, and in the runs that we read nothing was saved in the first 7 to 10 s. That is no pause by the measure, which begins with the first saved frame.

| Cause | Change | By itself, on 60 seeds behind the policer, where about 4 paused for over 2 s and the longest lag was 9.1 s |
|---|---|---|
| Whole levels left a backlog only the gaps between their frames. After 8 s the camera blamed a home for the lag, and its successor needed everything again | A backlog that has stood still for 500 ms, 2 s behind, pauses the unwatched tiles of the highest whole level until saving has caught up (`camera/catch_up.rs`) | None paused, 5.0 s |
| A unit was queued again while its first copy still waited or was in flight | It is not | 8 paused, 7.9 s, with the trimming below |
| The second home's trunk took the little that it sent for the policer's rate, or knew of no policer | It has the ingest's. It forgets that when an ingest that still answers is left, since the policer may be that relay's own | 6 paused, 9.6 s. With the others, homes change less often |
| One dropped burst made a home lossy for 2 s | Only while it still loses packets | Not measured alone |
| The first frame after a change of level carries its ancestors, and those of all tracks went first. A home tells of a track only once it is whole. If they took longer than the timeout, they were due again before any track was, and the frame was sent for ever | Each track goes whole in turn | One run of 200 at 5% of loss had paused for 13 s |

**Cost.** On such an uplink a recording that fits has the next lower level for a few seconds, mostly at its start: the mean level falls from 2.79 to 2.68 of 3, and at 5% of loss from 2.34 to 2.20. Viewers gain, since homes change less.
A long backlog that moves on, as after an outage, costs no level.

**Tried, and not kept.**

- Sending the backlog ahead of the tiles for as long as saving is behind: 19 of 60 paused. Live frames then miss their time and become backlog too.
- Dropping from the queue the units of frames that a home holds by now. A later frame may carry those as ancestors, and 9 of 40 lossy runs paused, for 6 of 60 without it.
- Pausing both higher levels: no fewer pauses, and a mean level of 2.50.
- Catching up from a lag of 1.5 s: within chance, and it cost lossy uplinks 0.15 of a level.
- Not blaming a congested home while both have the next frame: no change in 100 runs.

## Jitter as long as the buffer

The window allows for jitter, so 50 ms of it hid a buffer of 60 ms, and tiles kept that full. The estimate stood at 29 Mbit/s on a link of 20. At a keyframe both trunks sent 96 kB at once, neither knowing of the other, and then overflowed the buffer again with their retransmissions.

| Change | Runs of 300 with a freeze | Stall, ms a minute |
|---|---|---|
| None | 13 | 449 |
| A: a trunk keeps to the rate that has passed between drops, as behind a policer | 5 | 367 |
| B: the ingest's trunk counts the second home's bursts in its queue | 2 | 409 |
| A and B, which were kept | 1 | 223 |
| Lowering the estimate of the capacity in place of A | 3 | 341 |
| Tiles wait while the second home's base does | 10 | 421 |
| Spare copies of every retransmission of the base | 1 | 419 |

The last row needs three times the retransmissions on a link that is full, and was no better than A and B.

## Runs of losses

On an uplink that loses 15% in runs, the freeze that we read came in a change of homes, when three copies of the base filled the buffer. Homes changed because one run of losses made the ingest seem starved, and because a low level called for a try of the other home.
Neither now happens while the other home's path loses over 3% too, unless twelve large packets are lost in a row. On the first 100 seeds that took freezes from 5 to 1.

Saving still pauses there. Watched tiles of the low level starve the backlog. Pausing the unwatched ones, or putting the backlog first once it has stood for 2 s, left 10 and 11 runs of 100 with a pause, for 13.

## Joining a thin link together

A newcomer whose first packets meet a full buffer takes that for the path's length. In one trace it saw no queue, lost a third of its packets, doubled its rate, and began tiles. Its viewer knew of no crowd, so its delay was short.

| Change, on far links of twice the bases | Runs with a freeze or no picture | Gaps over 300 ms |
|---|---|---|
| None, 100 seeds | 16 | 165 |
| A: on a narrow, strained link a drop is an overload behind any queue | 13 | 141 |
| B: it halves the rate and ends slow start | 19 | 154 |
| C: no tiles until a second after the first picture, while others seem to use a narrow link | 11 | 144 |
| D: a newcomer is told of a crowd at the first drops | 15 | 147 |
| None, 120 other seeds | 17 | 208 |
| All four | 3 | 80 |
| Those, only for a first feed on a link with room for two (7de486b2) | 5 | 89 |
| That, with tiles pausing only after a drop | 9 | 113 |
| That, without B | 13 | 146 |

No change is beyond chance alone: each removes one source of the overflow, and the others take its room. **None was kept,** since the two that matter cost elsewhere.

- B leaves a feed that starts beside a download under 12% of a link of 20 Mbit/s. Until it competes, it cannot tell the download's drops from a crowd's.
- C puts a latecomer further behind on a wide link. With two viewers on 16 Mbit/s, the worst of ten seeds had 75% of turns in time, for 82%. It also holds back every newcomer's first tiles until its link has proved to be its own.
- Applied to feeds that take over too, they froze lone far viewers on twice the base in 4 runs of 40, for none.

The lead is to let shares meet sooner. In the run of C that we read, two feeds began at up to three to one and took 10 s to meet, while the smaller was near what the middle level needs.
That is also the likely reason why `a_few_viewers_on_one_link_keep_the_level_that_a_fair_share_affords` fails on some other seeds.

**Also tried.** No spare copies in an overload (30 of 100), single packets in one (22), a least rate of 1.3 times the base before the first picture (26), and the viewer's own losses as word of a crowd after its first picture (23).
Slow start that grows only while it is used helped a little, and cost lone viewers four turns in 100. A first picture with the whole delay changed nothing.

One budget for each address was not built. Viewers behind one link are mostly at different relays, and one address is often thousands of unrelated links.

**What stands in the way.** Eight least rates of twice the base are the whole of such a link, before headers, heartbeats and handshakes, which took 14 to 20% of it. Each chain must cross it on top of that.
After a camera's outage all need theirs at the same moment, and as many runs freeze as before (7 of 20). In those that we read, a keyframe is shown and the large frame after it takes over 400 ms at the paced rate.

## Two trials that the changes tipped

Both were old faults that had no test.

- [A cut-off edge was left an RTT too late](bugs/freezes-of-random-trials.md), in trial 16000000006.
- [A late relay flooded its viewer's link](bugs/a-late-relay-took-its-own-bursts-for-dropped.md), on seed 260 of the slow relay.

## Looked at, and not mended

- **A split.** The second home's backlog waits until the ingest's trunk is idle, and in the run that we read that never came: 93 kB stood in its queue for seconds, and the camera replaced that home five times for it.
  The lead is to let the two backlogs take turns. The test's pause is one in confirmations: in that run both homes held new frames again after 7 s, and none was confirmed for 15. All 8 runs on 12 Mbit/s still pause, and 11 of 12 on 1 Mbit/s freeze.
- **A shaper with a large bucket.** The simulated stream takes no RTT from a segment that it has sent twice, and ends its backoff whenever the peer is heard. Behind a queue of 200 ms it thus repeats every message each 28 ms for good. QUIC numbers each copy and does not.
  The model should be mended first, which will shift every seeded trial.
- **A far camera on twice its base** whose ingest dies (4 runs of 24, and now 5), **a starved ingest** (7 of 60) and **a start behind batches** (2 of 400) are as they were, and were not traced.
- **A false fall of the link after a slow relay is left** did not show: no viewer froze in 1,200 runs of that scenario, and the longest gap was 437 ms. It is not mended, and has no test.
