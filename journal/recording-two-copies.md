# Recording: who counts, who copies, and what "saved" means

**Problem.** A frame is saved once two relays have synced it and its chains. It must stay saved through failures ten
seconds apart, a read must never hide a gap, and none of this may wait on etcd, slow a shard, or need every relay to
talk to every other. The options below were weighed by argument, not built; the figures are of what was built.

## The camera counts

It is the one party that knows every frame's chains and that outlives both holders. Holders only say which frames they
have synced, as runs of numbers, and know nothing of chains. The whole rule is ten lines, `Spool::settle`.

- *Have the ingest count, and tell the camera.* One connection fewer, but the camera would believe one relay about two
  disks, and a new ingest would have to rebuild the chains' state.
- *A frame needs its parents' frames, whole.* This was the first idea, and is wrong: keyframes are staggered, so in
  every frame some tile has a parent, and the closure runs back to frame 0. A frame needs every frame back to the oldest
  keyframe of its own units' chains. That asks for slightly more than decoding does, and is one comparison.

## The recorder is a machine of its own

It has its own thread and UDP port, and shards only drop units into a queue. So copying at a gigabit a second costs no
shard any CPU, and its port can use QUIC's stock congestion control and a reliable stream, which live video must not.
Using the live trunks for bulk would have put repair on the shards' threads. The price is one more port. Live units still
reach the second holder by the live path, so a healthy recording adds no traffic between relays; the recorder sends only
what is missing after 250 ms. One mechanism thus covers a lost unit, a new holder's ancestors, and repair.

Recording one 60 Mbit/s call for 120 s took each holder 2.6 s of CPU in the recorder and 2.6 s in the disk's thread.

## Nobody coordinates repair

- *A designated pair that must both hold the whole take.* Needs agreement on the pair, and copies everything after every
  false alarm or drain.
- *A directory for each call, which orders copies.* A third role that can fail, and an index that can be stale.
- **Each holder sends what no live partner holds.** Such a frame is on exactly one live relay, so there are no duplicate
  orders and nothing to agree on. A relay that returns makes the need vanish by itself. The price: what was copied in the
  meantime stays as a third copy. Removing those safely needs agreement again, so it is not done.

Partners pile up over a relay's life, until it shares some take with nearly everyone. So it keeps at most 32 idle
connections and visits the rest in turn. A test has one relay share takes with 39 and with 159 others, and checks that
what it hears does not grow with them.

## A read asks everyone

Listing must anyway, reads are rare, and 1,000 short connections from a command are cheap. No index can then be wrong.
What a read cannot learn from holders that are down, it learns from the *manifest*, which two more relays keep, and whose
fields only grow so that any copies merge. The tombstone is one more such field.

## What went wrong

- **An old disk passed for a whole take.** The manifest lies in the same file as the frames, so a file cut back, or restored
  from a backup, agrees with itself. With the other holder down and no witness, a fetch returned the first half and said
  nothing. The real-process test missed it by luck: its earlier step had put the final manifest at the file's start. It was
  found by asking why that test passed. Now a relay vouches for the end of an open take only if it has heard from the
  camera or the other holder since it started.
- **Verify reported the last 40 frames as single.** The last write to a QUIC stream had been taken in part, and the library
  promises to announce room only after it has refused a write outright. The simulator's stream has no such rule; two
  minutes of real recording showed it at once.
- **Readers gave up on slow relays.** Five of 2,000 random trials read back too little, all with egress so short that a
  read queued behind repair for longer than its timeout. Connections now take turns unit by unit, and a relay that is
  pacing says that it is alive. Nothing had been lost from a disk.

## Saved means held by two at one moment

### The trial that lost 16 frames

On 8a60bcb, `panorelay chaos --replay 50004771 --out DIR` counted 16 saved frames as lost. Its history (`cameras/0.json.gz`: `synced`, `saved`, `read_back`) says:

| Time, s | |
|---|---|
| up to 8.604 | Relay 0 has synced frames 240 to 255 of take 1, with their chains |
| 9.241 to 9.445 | Relay 1 syncs them. Both now hold all 16 |
| 9.520 | Relay 0 is wiped |
| 9.571 | The camera, 55 ms away, hears from relay 1, and calls frames 240 to 259 saved |
| 12.6 | The camera dies |
| 14.538 | Relay 1 is wiped. On 4 Mbit/s of egress, a 20 Mbit/s take had reached a third relay only from frame 256 on |

So both holders failed, 5 s apart, after both held the frames. Frames 0 to 239 were lost in the same way and were excused. The 16 differ only in that the
first wipe fell while the acknowledgement was on its way, and no protocol can close that gap: the last message is always in flight for a while.

`saved_lost` now counts such a wipe as a holder's failure, if it came at most 500 ms before the save and both holders held the frame at that moment.
To keep that from hiding anything, `saved_early` became stricter: two relays must have held the frame at one moment, and a wipe ends holding.

### What the stricter rule found

We expected it to change nothing. It failed 7 of the first 60 trials from 4000000000, and 50004771 too. In 4000000022:

| Time, s | |
|---|---|
| 1.96 | Relay 0 syncs frames 0 to 6, tells the camera, and sends copies |
| 2.73 | Relay 0 is wiped. Nobody is told |
| 2.97 | Relay 1 syncs the copies |
| 3.04 | The camera adds the two acknowledgements: saved |

These frames never had two copies, so one further failure could have lost them. The old judge remembered a sync for ever, and could not see it.

| Option | |
|---|---|
| Let an acknowledgement expire sooner than 2 s | Narrows the gap and never closes it |
| Each recorder reports what it holds *and* has heard its peer hold | No further RTT. But saving then needs the two recorders to reach each other, and the camera must know which life of the peer was heard |
| **Once both have acknowledged, the camera asks both for a sign of life on the same connections** | One RTT more before a frame counts. A connection ends with its process, so both disks were there when it asked |

The last is Raft's read-index check. The question is a number, and the answer rides on the report that a recorder sends anyway (`uploader/confirm.rs`).
With it, those 60 trials and 300 others from four families pass. `a_holder_that_was_wiped_before_the_other_synced_is_not_counted` scripts the case.
