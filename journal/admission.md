# Admission, and sharing a short egress

What a viewer reserves has since risen from the base to [the floor](crates-and-params.md#the-floor), and the shards' pacers now share [one token bucket](one-bucket-one-queue.md).

**Problem.** Refuse newcomers early enough that any relay can die and every base still flows, but never below 60% of
the egress of all relays but one. Share what is left fairly, across shards that have no memory in common.

**Who decides.** A relay that decides for itself refuses while others have room, and must then tell a mover from a
newcomer under load. So the call's ingest decides, once, from the loads of the relays it is linked with, and widens its
search to 64 before it refuses. The answer is a ticket. No relay ever refuses a ticket, so nobody can be evicted.

**How full.** The first plan was 90%: by their mean rate the bases fit. But all viewers of a call get the base's keyframe
at one moment, and it is ten frames' worth or more. At 90% that burst takes a third of a second. So the limit is 63%,
just above what must be admitted, and a viewer counts for more where keyframes are huge.

With a member dead, the limit first rose so that the living took up its share. That filled two relays of three to where
the next death would have lost the base. It now counts only the living.

**Sharing.** Each shard tells the first what it would send, ten times a second, and gets back a budget. Within it, viewers
get one equal cap, by water-filling. Tiles to other relays get at most half of what the bases leave, and lose whole
levels from the top, so that edges lack a level rather than parts of every frame.

**Caps were not enough.** They hold the mean. On a network card that queues 50 ms, every keyframe overflowed it, and was
repaired a round trip later. Figures are from `panorelay chaos --seeds 500`, a tenth of whose clusters have an egress of
about their bases:

| | Trials that froze |
|---|---|
| A pacer for viewers, which sends no tiles while anyone waits | 25 |
| Trunks under the same pacer; a viewer in mid-keyframe goes first; huge keyframes counted in admission | 17 |
| A least rate for idle shards, which a failover reaches before the next budget does; no rate samples from lone small packets | 14 |

Taking turns within a keyframe makes every viewer as late as the last. With the second row's changes, the 99th percentile
of age on `scenarios/overload.toml` fell from 378 to 328 ms.

Counting only the living, and all that the sockets send, then brought it to 299 ms on a new seed.

**Not met.** The same scenario fails `sharp` and
`quality` for its second call. Those are judged only in that call's first second, while the viewers' links add up to less
than the egress; but four trunks of 93 Mbit/s take over a quarter of that egress, and its viewers have only just joined.
Sending other relays only the watched tracks is the next thing to try.

**A liar.** A viewer that claimed a new start in every report was sent 6.9 Mbit/s of a relay's 10, because the base
ignores the cap. Starts are now limited, and so is everything that one viewer is sent.

## A crowd: keeping a level on a wavering share

In `crowd.toml` most flicker was middle tiles that fell to the low level while the viewer's link had not changed. A viewer counts on 60% of its share of a short relay, and that share wavers with what
the others take. Levels that tiles already have may now count on 80% (`planner.share_keep`). In `sim` with seed 302, flicker went from 6.3 to 3.0 a minute, and turns in time from 52% to 59%.

The guards `sharp` (67 to 73%) and at times `quality` (49 to 55%) still fail there. They are waived for 97% of the run. What is left for the newcomers is the three seconds in which they arrive, and the one whose
frames we read took 0.8 s from its first picture to a sharp focus. Holding that picture back would pass the guard and help nobody. A faster slow start was not kept: offices overflowed their links.
