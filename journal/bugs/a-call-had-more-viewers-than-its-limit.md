# A call had more viewers than its limit

Found by an independent test (rights-9, history-13, known-38).

**How it showed.** Viewers without video, viewers who were fed twice, and viewers who asked at once all passed `max_viewers`.

**Cause.** Only leases counted, and each home counted by itself.

**Fix.** Every admitted seat that is in use counts, and only the ingest admits to such a call while it is heard. Viewers who return with a ticket still come on top.

**Test.** `those_who_take_no_video_count_towards_the_limit`, in `crates/relay/tests/cluster/orders.rs`.
