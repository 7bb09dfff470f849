# A split of the relays left the second home's side without tiles

**Found by.** It was what [the fix for a cut between the homes](a-cut-between-homes-ended-tiles.md) had left (live-4).

**How it showed.** When the relays split into two groups with a home in each, the viewers of the second home's group had only the base until the cut ended.

**Cause.** The second home took tiles only from the ingest.

**Fix.** A second home that has viewers below it, and has missed the ingest for 1.5 s, sends the camera a `watched` with `stranded`. The camera then sends it every track, or only the low level if the call is recorded.
That home's base no longer waits for the ingest's on a thin uplink. The camera adds up what both homes report, and ignores a second home's report otherwise: the empty one that came with a request for keyframes used to replace the ingest's.

Moving the viewers to the ingest's side was rejected on paper. Half of a cluster has no room kept for all of them, and a freeze is worse than a blur.

Simulated: six relays in two zones, a cut of 16 s, 16 viewers, a top level of 8 Mbit/s, and five or six seeds. Each cell is the bare share, before and after.

| Uplink, Mbit/s | Not recorded | Recorded |
|---|---|---|
| 60 | 29%, 0.6% | |
| 30 | | 12.5%, 0.5% |
| 20 | 19%, 0.6% | 18%, 0.3% |
| 16 | | 7.9%, 8.8% |
| 3 to 25 | 13%, 3.4% | |

**Tried.** Sending every track of a recorded call too made saving pause for up to 5.6 s at 20 Mbit/s and 2.4 s at 30, where it had paused for 1.1 s. With the low level alone, those pauses are as before.
Sending tiles to a second home without viewers, for its recorder, did not end the pauses below.

**Cost.** The uplink carries those tiles twice during a split, so on a tight one the ingest's side is softer meanwhile. A camera of 979a6056 ignores `stranded`, and takes that report for the ingest's until the next.

**What is left.** The same runs showed two faults that were there before. A recording must cross the uplink twice during a split. On 5 to 12 Mbit/s, saving paused for 4 to 8 s, and the camera kept replacing its second home for that.
Each new one is fed as if it had the base from the ingest, until it says otherwise. So viewers froze in every run on 1 Mbit/s, for 1 to 3 s, and in some on 5 Mbit/s.

**Tests.** `viewers_on_both_sides_of_a_split_have_tiles`, and two expected failures, in `crates/lab/tests/freezes/splits.rs`.
