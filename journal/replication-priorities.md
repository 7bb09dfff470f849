# Replication against live video: whose bytes go first

After a loss, saved frames with one replica must be copied before the next failure (a *rescue*), through the egress that viewers
and new frames also need. Four rounds each changed who waits, and each supersedes the rules of the one before.
Two results last: every frame gets a third replica, and the camera keeps saved frames and helps with a rescue.
The lending of egress and the kinds of job were replaced by [one bucket and one queue](one-bucket-one-queue.md).

## A claim on egress

Live figures are from `panorelay sim`. Times of real processes are from `scripts/time_recording.py`, on a 32-core Xeon VM
at 2.3 GHz with Linux and one virtual disk for all relays, while other work kept its cores busy.

### Repair and egress

The rule chosen here later proved too gentle: see [A third replica](#a-third-replica).

**Problem.** Failures ten seconds apart count as one, so everything that a dead relay held must be copied within that.
A minute of one call is 460 MB. The survivor is also serving viewers.

| Rule | Result |
|---|---|
| Repair uses only egress that viewers leave | On a full relay it all but stops. Two wipes 10 s apart lost 547 saved frames (`crates/lab/tests/recording.rs`, with the claim switched off) |
| It claims what finishing in 5 s needs, off the top of the relay's limit | Nothing lost. But the relay then stopped sending whole levels to other relays: 79.4% of turns sharp in time, against 85.0% unrecorded, and the `sharp` guard failed |
| **It claims what finishing in 6.5 s needs, out of viewers' tiles alone** | Nothing lost; 83.8%, and every guard holds |

The last two rows are 40 viewers with `snap` heads on four relays of 1 Gbit/s, with the ingest wiped at 45 s and the next
at 55 s. The first rule was the obvious reading of "do not harm live video". But saved frames are a promise and tiles are
the first thing to be sacrificed. The claim is at most 70% of what bases and trunks leave, and lapses after 15 s, so that
copying a whole archive does not blur calls for hours.

### Repair's speed

A window of unconfirmed bytes for each partner bounds how long a live frame's sync waits behind copies on the new
holder's disk. After 120 s at a nominal 60 Mbit/s, a kill is noticed in 1.5 s, and (one run each):

| Window | Recording | From the kill until all has two copies | Copying |
|---|---|---|---|
| 16 MiB | 903 MB | 6.7 s | 1.4 Gbit/s |
| **32 MiB** | 1,018 MB | 5.6 s | 2.0 Gbit/s |

So ten seconds cover about 2 GB for each pair of survivor and new holder. Fetching the larger recording took 3.7 s, and
verifying both copies 8.2 s.

### A thin uplink

**Problem.** Every track together is 93 Mbit/s, and the recorded ones 61. At first the recording caught up only in what
live tracks left. On an uplink of 85 Mbit/s that is never: 246 of 2,400 frames were saved. Meanwhile unwatched tiles
queued for 1.5 s and arrived too late for anyone.

So once the recording is 3 s behind and live units are queueing, tiles that are neither watched nor recorded are held
back, the middle level first. A tile that someone turns to is opened with its chain. The guess was that viewers would pay
for this. They gained, because the queue went (`snap` heads; the run at 100 Mbit/s loses its ingest once):

| Uplink, Mbit/s | Frames saved, before and after | Turns sharp in time, before and after |
|---|---|---|
| 100 | not counted; 900 of 900 | 53%, 70% |
| 85 | 246 of 2,400; all | 22%, 38% |
| 72 | not counted; 336 of 2,400 | 22%, 31% |

At 72 the recorded and the watched tracks do not fit together, and watched tiles rightly go first. Recording a lower level
there would help, but a recording whose level changes is another format, and was not built.

When the camera must give frames up, it drops the older half at once. Dropping the oldest frame each time would send only
frames about to be dropped, and leave no chain whole.

## A third replica

**Problem.** Of about 30,000 random trials, three lost saved frames and two stopped saving. A rate like that cannot be
debugged, so the first step was a draw that is hard on recordings: every call recorded, a relay wiped or gone every 10 s,
egress 1 to 16 times the recorded rate. It lost frames in **32 of 300** trials. Figures are from `sim` unless they say
otherwise.

### The causes

The guess was that repair was too slow. It was, but mostly because it did the wrong things.

| Seed | Cause | Now | Story |
|---|---|---|---|
| 3003622 | A relay that had lost its *inbound* packets went on sending heartbeats, and so passed for a copy | A heartbeat answers one | `a_holder_that_can_speak_but_not_hear_…` |
| 3005940, 3005943 | Copies went newest first, and frames that the camera still kept counted as lonely too. On short egress new frames came as fast as they left, and the saved ones never had their turn | Oldest first; saved frames before the camera's | `on_thin_egress_saved_frames_are_copied_before_…` |
| The same | Repair aimed at 6.5 s and took only viewers' tiles. With two relays it cannot start until the wiped one is back, which may be 4 s before the next failure | It aims at 1.5 s, and takes tiles between relays too | `a_rescue_takes_all_the_room_…` |
| By reading | The claim on egress lapsed after 15 s of *any* copying, and on a short relay there always is some | Each new loss starts the 15 s afresh | `a_long_rescue_stops_claiming_…` |
| 3005943 | Frames were taken to have their nominal size. With a keyframe every 8 frames of still footage they have nearly three times that | The size is measured | |
| 3001497, 1002436 | Not a starved backlog, as we had guessed. The relay's clock gained on the camera's, the one-way delay grew by 25 ms, and the sender took that for another flow's queue and halved its rate | Growth that the round trip does not show is drift | `a_clock_that_gains_is_not_taken_for_a_queue` |

### No repair is fast enough for a long take

Ten seconds move about 2 GB from one survivor, which is four minutes of one call. Real takes are longer.

| Option | |
|---|---|
| Say "saved" no faster than repair could redo it | Stops saving for good after those four minutes |
| The camera keeps saved frames, and sends them again | Covers its last 60 s, for 460 MB of its memory, and only while it lives. That would pass short trials and help no real take |
| A third copy of what exceeds a few seconds of copying | The same as the next for any real take, and needs a sum over takes that both holders agree on |
| **A third copy of everything, in the background** | Any two failures, at any length. Half as much disk again, so `--copies 2` turns it off |

"Saved" still means two, so the camera waits for nothing more. Ten calls of 60 Mbit/s on four relays, with the ingest of one
wiped at 110, 120 and 130 s (one run each):

| Egress, viewers a call | Saved frames lost, before and after | Turns sharp in time, before and after |
|---|---|---|
| 6 Gbit/s, 4 | 7,604; **0** | 99.3%, 96.3% |
| 2 Gbit/s, 10 | 21,575; 7,595 | 87.8%, 87.0% |

The three points are the price of a rescue that blurs its relay's viewers; it is needed only from the second loss on. In the
second row the relays cannot copy fast enough, and 7% of frames were also saved late. In `bench`, three such calls for 48 s
with three wipes took 42 s of relay CPU, against 33 s before (one run each, on a busy 32-core Xeon VM).

With all of the above, the harsh draw lost frames in 3 of the same 300 trials, and in 17 of 700 more. Of the 18 that we read, all
had two or three relays left and an egress of at most six times the recorded rate, with up to 35 s of recording to
copy in a few seconds. The draw that was kept therefore works out the least egress that its failures allow, and gives
1.5 to 2.5 times that. It found one more fault: frames for the camera went first if they could take a quarter of the egress,
which was too much. Since then none of 2,500 trials has lost a frame.

### The recorder delayed bases

The shares of egress here were later [replaced](#a-full-cluster-one-failure-after-another).

The simulator had been flattering. A hollow unit encodes to its header, so copies cost the network card 36 bytes a unit.
What did fill relays of a few megabits was *reports*: up to 3 KB, 50 times a second. Now copies count in full, and:

- Reports take turns within 3% of the egress. Each replaces the last, so waiting loses nothing.
- A unit leaves in pieces of 4 ms. One keyframe of a coarse grid could hold the card for longer than its buffer.
- The recorder's grant grows by steps, and the shards give up each step before it is used.
- At most 400 ms of it is unconfirmed, since after an outage all of that leaves at once.

Our first model of the stream then made new freezes. It took the acknowledgement of a segment that had been sent twice as
proof that all before it were lost, and sent three to four times the relay's limit. It has a congestion window now. But the
shards had *given way* to that rate, which was a real fault: the bases now keep twice theirs whatever the recorder does.

### Old disks

Both suspicions were right. Nobody held frames of a deleted take, so nobody looked after its tombstone: replacing every
disk in turn forgot it, and an old disk then brought the take back. Now its holders and the call's first four relays do. And
with two disks empty and the third relay down, `list` showed nothing and gave no warning. It warns now.

We tried to find a rule for disks put back from backups, by which relays each has met since it started. Every one also
warns after a plain restart with one relay dead, which must work. So that case is a stated limit.

## A full cluster, one failure after another

**Problem.** The [check from outside](outside-check.md#the-fifth-round) lost 162 saved frames in a full cluster, to two failures
10.1 s apart, and saw saving pause for 3 to 13 s. We had guessed that admission left too little room, and kept more. That refused
viewers while there was room, and helped only partly. Figures are from `sim`.

### There was room, and the recorder did not get it

Printing each relay's accounts once a second showed bases of 150 Mbit/s on a relay of 450, a rescue asking for 265, and a grant
of 18. The recorder has its own thread and could not make way for a keyframe, so it was given the lulls only while no shard had
been behind in the last 250 ms. On a full relay that flag was up 80 to 100% of the time.

| Option | |
|---|---|
| Keep room in admission | The previous attempt. The room was there already |
| A fixed share, which bases never get | Safe for bases only while they claim under two thirds of the rest. After a takeover that leaves nothing |
| Send copies through the shards | Puts disk reads and bulk streams on the threads that must never wait |
| **Lend the rate, and recall it** | Chosen |

Each shard's pacer now counts the recorder's part as a steady flow, which stops while its queue is over 14 ms. Only bases make it that
deep, since tiles stop at 12. The shard says so in one atomic word, and the recorder slows within a few milliseconds. So copies rank below
every base and above every tile, and the guesses about bursts are gone. In the same second of the same run, the recorder sent 192 Mbit/s.

### Who waits: a rescue, or new frames

The camera has since [been made to help](#the-camera-as-a-replica), which changed these rules and closed the loss below.

With room for only one, saved frames with a single copy go first. But the old rule did so always, for 15 s. Now a rescue has a deadline.

| The rescue | Goes |
|---|---|
| Can still end 4 s after the loss was noticed | After new frames |
| Cannot, but might within 15 s | First. Saving pauses until it ends |
| Could not end by then even at 1.5 times the rate, as with a take of hours | After new frames. Stopping them would keep no promise |

Our first version gave the deadline a floor of 1.5 s. A rescue with little left then never looked pressing, and waited for ever behind the camera's
backlog. Four of the first 48 new trials lost frames that way.

Our second drew the last line at 10 s, since that is when the next failure may come. But it may as well come at 13. In trial 5000010209 a rescue
was judged hopeless, and got nothing for 12 s behind a backlog that never cleared. It now goes first, and the trial
**still loses 126 frames** where the judge had counted 228. Two relays are left, and 362 Mbit would have to cross a link of 31 Mbit/s in the 11.7 s between one wipe's end and
the next; 261 did. No copying between relays can pass it. A camera that kept its saved frames and sent them again might, for a take as short as this.

The middle row is what remains of the pause: up to 15 s (13 in `audit-full-8k.toml`, where it was 7 with the line at 10 s), at a second loss that comes before third copies have been
restored. Restoring them at the cost of all tiles would avoid it, and would blur a busy cluster for seconds after every first loss.

### What third copies cost

They had been falling behind without saying so: by 10 s after a minute, in the example scenario of [measuring.md](../docs/dev/measuring.md),
which has 20 recorded calls on four relays of 2 Gbit/s. Keeping up takes egress from tiles. Turns sharp in time, with the kill, seeds 1 and 2:

| | Seed 1 | Seed 2 |
|---|---|---|
| Before | 77.3% | 87.7% |
| Third copies at up to twice the take's rate, ahead of trunks | 64.3% | 78.0% |
| At up to 1.2 times, behind trunks and ahead of viewers' tiles | 73.1% | 82.3% |
| **The same, and no new edge for fewer than eight viewers** | 76.6% | 88.3% |

The last change was found by reading the same accounts. A relay over half full passed on even a call of five, and each new edge pulled 93 Mbit/s:
those pulls came to a sixth of the egress. On three new seeds the result was 80.1, 89.5 and 76.3%, against 79.4, 93.3 and 75.1% before. So third
copies now keep up for about nothing. Without the kill, seeds 1 and 2 went from 80.0 and 90.5% to 83.1 and 98.6%. What a kill still costs there is that
cameras never go back to a relay that has returned, so one ingest is left with more pulls than it can send at the top level. Letting newcomers sit on an ingest that is full only of trunks gained nothing more.

An edge that pulls a recorded call could write it to its disk too, which would make many third copies free. That is not built.

### A relay that came back made things worse

The accounts also showed one survivor at 79% and the other at 43%. Three faults had the same root: nothing looked at the cluster as a whole.

| Fault | Now |
|---|---|
| A relay that returned was empty, so it took newcomers while the others still carried its old viewers. Three relays held 144% of one's egress, where 126% is the limit | Newcomers are refused once all relays together are full |
| While it was away, the other two became each other's standbys, and stayed so. Their next failure put everybody on one relay | The ingest moves standbys off a relay that one failure would fill beyond 70%. The new one answers before the old one is closed |
| An overfull relay shed viewers only to one with room for newcomers, and after a failure none has | It sheds them to any that is under 63% |

With three kills 11 s apart, the fullest relay had been committed to 100% of its egress. It is now 71%.

Tiles to other relays make way for bases, so these rules count only what cannot (`Load::firm`). Counting them too refused a third of the example
scenario's viewers, whose bases take 3% of its egress.

### Why no trial had seen it

The random trials had recordings on short egress, and full clusters, but never both, and never a second failure in a full one. Seeds from
6000000000 now draw that. Besides the deadline's floor, they found an overfull ingest that put its own viewers before the base to another edge,
whose viewers then froze for 715 ms.

The last that they found, in 2 of 1,200, was a crowd that waits for its camera. It was admitted in the moment before the first keyframe, when a still
picture's claim looks like any other's, and filled three relays to 100% of their egress. Until that keyframe a viewer now counts for four bases,
and one who does not fit waits for it. That alone still let in 288 of the 429, because both homes gave out the same room. The second now gives an eighth.

## The camera as a replica

**Problem.** Three breaches were [left over](#a-full-cluster-one-failure-after-another). Trial 5000010209 lost 126 saved frames. Ten takes of 110 s on relays of
2 Gbit/s lost 7,708 at a third wipe. And saving paused for up to 15 s while a rescue had the egress. All three are a shortage of one
relay's egress, and every earlier attempt had only changed who gets it. Figures are from `sim`.

### Another way in

| Option | |
|---|---|
| Tune the priorities again | The trial needs 362 Mbit over a link that can carry 261 |
| Edges write what they pull | Free, but only for calls with viewers elsewhere, at the top level, and it does nothing for a rescue. Not built |
| The camera sends both homes the recorded tracks, always | 2.55 times the top rate on every uplink, for a rare event |
| The camera keeps saved frames, and new frames always go first | No pause and fewer rules. But the camera's copy goes when it restarts, as it does in this very trial: 305 frames lost, against 75 with the rescue first (an early version of both) |
| **The camera keeps saved frames and sends what a home wants; a rescue that would be late still goes first** | Chosen |

We had [rejected](#no-repair-is-fast-enough-for-a-long-take) this once, as covering only the last minute. That missed two things. The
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

### Third copies: hurry only what matters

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

### Why saving paused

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

### A rescue that starved

Trial 4000900243, a new seed, lost 128 saved frames that the design before this one had kept. Two relays: one came back empty, and the other failed 4.5 s later.
"Holes go first" was meant for a few frames. But the returning relay got live frames at once, so the camera's whole backlog counted as holes. Those may fill the outbox to
200 ms, and a rescue adds to it only below 100 ms. So one take's rescue was first in the order and never sent a frame. Its camera had hidden that by resending
from the other end, until it restarted twelve frames short.

Holes now go first only if they take under a second. More wait behind a rescue that is pressing or nearly done, and then leave it room in the outbox.
Two fixes of the order alone changed nothing; only printing the outbox's depth beside the order showed why.

### A rescue that stopped all saving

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
