# Saved frames were lost: a third copy, and who yields to a rescue

**Problem.** Of about 30,000 random trials, three lost saved frames and two stopped saving. A rate like that cannot be
debugged, so the first step was a draw that is hard on recordings: every call recorded, a relay wiped or gone every 10 s,
egress 1 to 16 times the recorded rate. It lost frames in **32 of 300** trials. Figures are from `sim` unless they say
otherwise.

## The causes

The guess was that repair was too slow. It was, but mostly because it did the wrong things.

| Seed | Cause | Now | Story |
|---|---|---|---|
| 3003622 | A relay that had lost its *inbound* packets went on sending heartbeats, and so passed for a copy | A heartbeat answers one | `a_holder_that_can_speak_but_not_hear_…` |
| 3005940, 3005943 | Copies went newest first, and frames that the camera still kept counted as lonely too. On short egress new frames came as fast as they left, and the saved ones never had their turn | Oldest first; saved frames before the camera's | `on_thin_egress_saved_frames_are_copied_before_…` |
| The same | Repair aimed at 6.5 s and took only viewers' tiles. With two relays it cannot start until the wiped one is back, which may be 4 s before the next failure | It aims at 1.5 s, and takes tiles between relays too | `a_rescue_takes_all_the_room_…` |
| By reading | The claim on egress lapsed after 15 s of *any* copying, and on a short relay there always is some | Each new loss starts the 15 s afresh | `a_long_rescue_stops_claiming_…` |
| 3005943 | Frames were taken to have their nominal size. With a keyframe every 8 frames of still footage they have nearly three times that | The size is measured | |
| 3001497, 1002436 | Not a starved backlog, as we had guessed. The relay's clock gained on the camera's, the one-way delay grew by 25 ms, and the hop took that for another flow's queue and halved its rate | Growth that the round trip does not show is drift | `a_clock_that_gains_is_not_taken_for_a_queue` |

## No repair is fast enough for a long take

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

## The recorder delayed bases

The shares of egress in this entry were later [replaced](full-clusters.md).

The simulator had been flattering. A hollow unit encodes to its header, so copies cost the network card 36 bytes a unit.
What did fill relays of a few megabits was *reports*: up to 3 KB, 50 times a second. Now copies count in full, and:

- Reports take turns within 3% of the egress. Each replaces the last, so waiting loses nothing.
- A unit leaves in pieces of 4 ms. One keyframe of a coarse grid could hold the card for longer than its buffer.
- The recorder's grant grows by steps, and the shards give up each step before it is used.
- At most 400 ms of it is unconfirmed, since after an outage all of that leaves at once.

Our first model of the stream then made new freezes. It took the acknowledgement of a segment that had been sent twice as
proof that all before it were lost, and sent three to four times the relay's limit. It has a congestion window now. But the
shards had *given way* to that rate, which was a real fault: the bases now keep twice theirs whatever the recorder does.

## Old disks

Both suspicions were right. Nobody held frames of a deleted take, so nobody looked after its tombstone: replacing every
disk in turn forgot it, and an old disk then brought the take back. Now its holders and the call's first four relays do. And
with two disks empty and the third relay down, `list` showed nothing and gave no warning. It warns now.

We tried to find a rule for disks put back from backups, by which relays each has met since it started. Every one also
warns after a plain restart with one relay dead, which must work. So that case is a stated limit.
