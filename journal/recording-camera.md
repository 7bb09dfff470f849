# The camera as a copy: its uplink helps with a rescue

**Problem.** Three breaches were [left over](full-clusters.md). Trial 5000010209 lost 126 saved frames. Ten takes of 110 s on relays of
2 Gbit/s lost 7,708 at a third wipe. And saving paused for up to 15 s while a rescue had the egress. All three are a shortage of one
relay's egress, and every earlier attempt had only changed who gets it. Figures are from `sim`.

## Another way in

| Option | |
|---|---|
| Tune the priorities again | The trial needs 362 Mbit over a link that can carry 261 |
| Edges write what they pull | Free, but only for calls with viewers elsewhere, at the top level, and it does nothing for a rescue. Not built |
| The camera sends both homes the recorded tracks, always | 2.55 times the top rate on every uplink, for a rare event |
| The camera keeps saved frames, and new frames always go first | No pause and fewer rules. But the camera's copy goes when it restarts, as it does in this very trial: 305 frames lost, against 75 with the rescue first (an early version of both) |
| **The camera keeps saved frames and sends what a home wants; a rescue that would be late still goes first** | Chosen |

We had [rejected](recording-losses.md#no-repair-is-fast-enough-for-a-long-take) this once, as covering only the last minute. That missed two things. The
last minute is far more than ten seconds of copying on any short relay. And an uplink is capacity that no relay pays for.

The camera does not learn who holds what. Each home's recorder already hears that from its partners, so it names the saved frames that it lacks and
that have one copy or none. The last holder copies oldest first and the camera newest first, so they need no agreement. The holder sees the
newest end recede, which measures the camera's help, and stops new frames only for the rest.

The trial passes narrowly, since its camera restarts six seconds into the rescue:

| Step | Frames lost |
|---|---|
| Before | 126 |
| The camera sends in its uplink's lulls | 75 |
| Unwatched tiles make way; but so more was saved beforehand, and a dip in the grant made the rescue look hopeless | 184 |
| Hope is judged by the best grant so far; when a rescue is late, unwatched top tiles wait too | 57 |
| One burst of resends after an outage no longer cuts the grant for 2 s; tiles that are held back leave the queue | 0 |

Our first sign of "late" was that saving lagged by 3 s. But holding back the top tiles makes it lag, so ten cameras with ample uplinks stopped saving
for 14 s. Now the holder says so, when not even its whole egress would be in time.

## Third copies: hurry only what matters

Hurrying all of them blurs a busy cluster after every loss. What matters is how much the *next* loss could leave on one relay: the most that it shares
with any one partner alone. Up to what a rescue can copy in time, that can wait. Beyond 40 s of copying, hurrying changes nothing, so an archive of hours
blurs nobody. Ten takes of 110 s, three wipes, seed 1:

| | Frames lost | Turns sharp in time |
|---|---|---|
| Before | 7,708 | 85.8% |
| The camera's help alone | 2,488 | 86.1% |
| Hurried, and saving goes on during the rescue | 492 | 83.4% |
| **The most exposed pair first, both holders copying, and the camera's minute last** | 0 | 83.6% |

In the third row the second holder began at the newest frames, which the camera had anyway. The line was first drawn at 4 s of copying. That cost
twelve calls 2.7 points of turns at a single kill after 30 s (99.9% to 97.2%), and protected nothing. At 7 s it costs them nothing.

## Why saving paused

We had blamed the rescue. With the camera's help `audit-full-8k.toml` did fall from 6 s to 1.3 s. But a third of the full-cluster trials still paused for over 2 s,
and printing which relay synced which frames when showed other causes:

| Cause | Now |
|---|---|
| A new holder needs the chains, up to 9 s of still footage. The third holder should have had them, but was seconds behind, copying oldest first | It gets the newest chains first |
| The third holder was the earliest holder by number, and the camera chose its next home by rank | Both go by rank |
| A few missing frames waited behind a rescue, while the trunk brought later ones that were of no use without them | Holes go first |
| After a quick restart the camera had a new connection to the shard, and waited 2 s on the old one to the recorder | It dials both anew |
| The camera dialled its dead ingest, and only 250 ms later the next relay | It dials both at once |

The longest pause in each of 160 trials from 6000000000, with three failures each:

| | Median | Over 2 s | Over 4 s | Longest |
|---|---|---|---|---|
| Before | 2.3 s | 96 | 36 | 8.0 s |
| With all but the last row | 1.3 s | 15 | 1 | 4.2 s |
| **Now** | 1.1 s | 10 | 0 | 3.3 s |

What remains is bytes: far cameras, and uplinks of little over twice the top rate whose tiles are all watched. Holding back unwatched tiles
at a lag of 1.4 s, and not 3 s, changed nothing that we could measure (12 trials over 2 s against 15, but one over 4 s), and was taken out.

Those trials now fail on a pause of 4 s, and 2 of 600 new ones do. In 6000700187 the watched tiles fill the uplink, and six frames that an ingest took with it wait
behind them. In 6000700210 a rescue of 14 s of recording rightly goes first. No frame was lost in those 600, nor in 1,200 new trials from 4000000000 and 800 from 5000000000.

## A rescue that starved

Trial 4000900243, a new seed, lost 128 saved frames that the design before this one had kept. Two relays: one came back empty, and the other failed 4.5 s later.
"Holes go first" was meant for a few frames. But the returning relay got live frames at once, so the camera's whole backlog counted as holes. Those may fill the outbox to
200 ms, and a rescue adds to it only below 100 ms. So one take's rescue was first in the order and never sent a frame. Its camera had hidden that by resending
from the other end, until it restarted twelve frames short.

Holes now go first only if they take under a second. More wait behind a rescue that is pressing or nearly done, and then leave it room in the outbox.
Two fixes of the order alone changed nothing; only printing the outbox's depth beside the order showed why.

## A rescue that stopped all saving

In trial 6000900132 the ingest's egress is full of bases, so the camera's spare 12 Mbit/s is the only way into the second home. After a wipe, 550 saved frames
have one replica, which is 12 s of that link. The camera sent those strictly first, and nothing new was saved for 6.7 s.

We looked for waste first, and found none: no frame went twice, and frames with two replicas were skipped. So it is a matter of dividing too few bytes.

| Option | |
|---|---|
| Unsaved frames first | They take two thirds of the link, and the rescue three times as long. Promise 3 would pay |
| Third replicas sooner after the loss before | The ingest had no egress for them either |
| **Weighted round robin: unsaved frames first in one turn of four** | The longest pause is 2.3 s. Saving falls behind but moves, and the camera's part of the rescue takes up to a third longer |

A rescue that a relay calls *late* still gets everything, because there the promise is at stake. So 6000700210 still pauses for 4.9 s, and fails.
No frame was lost in 282 trials from 4000000000 with the change.
