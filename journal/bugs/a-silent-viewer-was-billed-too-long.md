# A silent viewer was billed too long

**Found by** an independent test of the API and its events (api-17), and an independent check of a whole cluster (history-12).

**How it showed.** Viewers that were killed were billed 3 to 4 s more than they had lived.

**Cause.** A stay ended at the time of the report that missed the viewer.

**Fix.** A reading says when its viewer was last heard.

**Test.** `a_silent_viewers_stay_ends_when_it_was_last_heard`, in `crates/server/src/events/tests/bills.rs`. `a_reading_says_when_its_viewer_was_last_heard`, in `crates/relay/tests/cluster/meters.rs`.
