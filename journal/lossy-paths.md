# Paths between relays that lose many packets

**The problem.** A path between two zones that lost 70% of its packets was left, since heartbeats stopped. One that lost 30% was kept: heartbeats and the base got through by being sent again, and tiles came too late.

**What was built.** A shard counts the missing packets of all trunks from each relay, so the path is judged once for all calls. It is lossy above 15%, and until it is under a quarter of that.
The two remedies for a dead path then apply. An edge takes its tiles by way of the second home, if that path is not lossy too. And a second home whose path from the ingest is lossy asks the camera to replace it, if the region has a third zone.
A run of losses counts as three at most, and nothing counts while either relay is overloaded, so that a pause or a full buffer does not pass for a bad path.

| Six real relays in three zones, one run each. Two zones lose 30% and 20 ms between them for 16 s | Turns in time | Focus sharp | Longest gap, ms |
|---|---|---|---|
| Before | 89.7% | 92.2%, which fails | 134 |
| After | 98.7% | Passes | 134 |

The two remedies were not measured apart. The trial of a tour in which a viewer froze behind a relay that lost packets now passes. Its cause was never traced, so that may be luck.

**What is left.** A region of two zones keeps the path. If the ingest's zone loses packets to both others, cameras should keep replacing their second homes while that lasts; this was not tried.
Recorders do not avoid such a path.
