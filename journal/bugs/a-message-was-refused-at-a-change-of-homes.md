# The API refused a message while the camera changed homes

**Found by** a review of eased tests (E7).

**How it showed.** Just after a relay's death `POST /messages` answered 503, and a test of the pages had been changed to repeat it.

**Cause.** The API asked three relays once, and all still named the dead ingest.

**Fix.** It asks again for up to 5 s, with the same turn, so the message is sent once. The test's first request must succeed again.

**Test.** `a_post_waits_for_relays_that_still_name_a_dead_ingest`, in `crates/server/src/cluster.rs`, and `notes.test.ts`.
