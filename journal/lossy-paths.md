# Paths between relays that lose many packets

**The problem.** A path between two zones that lost 70% of its packets was left, since heartbeats stopped. One that lost 30% was kept: heartbeats and the base got through by being sent again, and tiles came too late.

**What was built.** A shard counts the missing packets of all trunks from each relay, so the path is judged once for all calls. It is lossy above 15%, and until it is under a quarter of that.
The two remedies for a dead path then apply. An edge takes its tiles by way of the second home, if that path is not lossy too. And a second home whose path from the ingest is lossy asks the camera to replace it, if the region has a third zone.
A run of losses counts as three at most, and nothing counts while either relay is overloaded, so that a pause or a full buffer does not pass for a bad path.

| Six real relays in three zones, one run each. Two zones lose 30% and 20 ms between them for 16 s | Turns in time | Focus sharp | Longest gap, ms |
|---|---|---|---|
| Before | 89.7% | 92.2%, which fails | 134 |
| After | 98.7% | Passes | 134 |

The two remedies were not measured apart. In that run a home made way after 750 ms, and that was wrong: where the other home lost half of what it sent to everyone, the sound one left, and saving paused for over 2 s.
It now waits 2 s more, in which the camera notices a lossy home itself. With that, and a later planner, one more real run had 99.8% of turns in time.

**What is left.** A region of two zones keeps the path. If the ingest's zone loses packets to both others, cameras should keep replacing their second homes while that lasts; this was not tried.
Recorders do not avoid such a path.

## The ingest returns to its region

In three regions 120 ms apart, with two or three relays each, the focus was sharp again 0.94 to 0.96 s after the ingest's failure at p99, and 3 s on an uplink that did not carry every level. With one relay in each region, the ingest stayed abroad after that relay had returned,
since it came back as the second home. The camera now swaps them. In one simulated run of 30 s, turns in time rose from 88.0 to 90.5%, and `sharp` from 94.97 to 95.40%. Most of the loss is during the outage itself, and is not mended.
The first version swapped back to an ingest that had just died, which still seems to answer for 120 ms.

## Freezes that were traced, and not mended

- **By WebSocket, when a zone fails.** The simulator shows it too: 400 viewers on 0.3 to 0.4 Mbit/s had two freezes in three runs of three failures. One viewer had just been moved to an edge in its old edge's zone, kept the old edge as its standby, and lost both.
  The other froze just after dialling a new standby, and dialled again while its edge was silent. About half of the gaps of over 300 ms came 1 to 2.5 s after a failure, when standbys are dialled. So handshakes probably overflow such links, and TCP then holds up the base.
  Keeping the old standby after a move within a zone, and pausing tiles for the handshake, are the leads.
- **Just after a slow relay has been left.** A viewer on 1.15 Mbit/s changed relays while the old one had 120 ms queued on its link. The new feed took that for an overload, and stayed at its least rate of 0.4 Mbit/s. A keyframe of 29 kB then took 840 ms, with three losses. It has [since been mended](bugs/five-thin-margins.md).

Two more of those freezes were read packet by packet. Both viewers changed edges within a zone just as that zone died, and gave up a sound standby for the old edge. That has nothing to do with TCP, which only makes the dialling slower.

Untested drafts of two fixes for the freezes by WebSocket are in commit 246a8a3b.
