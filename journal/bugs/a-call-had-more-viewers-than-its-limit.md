# A call had more viewers than its limit

Found by an independent test (rights-9, history-13, known-38).

**How it showed.** Viewers without video, viewers who were fed twice, and viewers who asked at once all passed `max_viewers`.

**Cause.** Only leases counted, and each home counted by itself.

**Fix.** Every admitted seat that is in use counts, and only the ingest admits to such a call while it is heard.
A viewer who returns after its place was given away is put out by the ingest's verdict, and must be admitted again. It is fed until then, since asking first would slow every change of relay.
Keeping its place for as long as its ticket is good would let one closed laptop block a place for a whole take.

**Test.** `those_who_take_no_video_count_towards_the_limit`, `one_who_returns_does_not_exceed_the_limit` and the three after it, in `crates/relay/tests/cluster/orders.rs`.

**Cost.** Seat reports say who is a guide, in calls with a limit. At first they did in all calls, and with those few bytes more the trial `chaos --replay 20000088` froze a viewer, as it does at 1d990442. Leaving them out does not mend the cause of that freeze.
