# Messages were lost when a call was empty for a while

**Found by** an independent test of a whole cluster's record (audit-2).

**How it showed.** Nobody watched, and the camera lost its link for 45 s. `GET /messages` then succeeded without a confirmed message.

**Cause.** Messages lived in a call's router, which is dropped when nothing refers to it.

**Fix.** A shard keeps the messages of a dropped router for the rest of their ten minutes, lists them, and gives them to the next router. Keeping the router would have kept its homes and its run alive too.

**Test.** `messages_last_their_ten_minutes_in_a_call_that_is_empty_meanwhile`, in `crates/relay/tests/cluster/posts.rs`.

**What the fix broke.** A relay that kept such messages did not hear of a later closing and opening, and the API listed them in the next run (undo-1, never released). The API now takes the run's start from the catalog. See `a_relay_that_has_missed_an_opening_lists_nothing_of_the_run_before`.
