# Recording: who counts, who copies, and who knows what should exist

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
  read queued behind repair for longer than its patience. Connections now take turns unit by unit, and a relay that is
  pacing says that it is alive. Nothing had been lost from a disk.
