# A camera with a fast clock outlasted a close

**Found by.** An independent test of the core (core-13).

**How it showed.** A camera that was an hour ahead went on with its take after a close and an opening, and the closed visit's share link played the next visit. So did one whose call was opened at a relay that was 90 s behind.

**Cause.** An opening voided the takes whose numbers were below its relay's wall clock, and only if their tickets were dated earlier.

**Fix.** Each home reads the room once after a camera has come, or without a catalog hears from the relays that it asks. Any opening that it has not seen by then follows the start of the take, so the camera's ticket says which was the last. A ticket that is issued before that read claims nothing, and is still judged by dates. An opening from over ten minutes before the read never counts, since it can only be one that was lost and has come back.

Writing each take into the room would also order them, but costs a write for every call's start.

Clusters without keys are left as they were, since anyone may open their calls and play all their visits. The simulator has no keys, and that was the occasion: with the further ticket its trials 20000088 and 5000001728 froze viewers, and 9000000019 reported `saved_lost`. No call is closed in those, and their causes were not traced.

**Test.** `a_camera_with_a_fast_clock_does_not_outlast_a_close` and the tests after it, in `crates/relay/tests/cluster/confirmations.rs`.

**Cost.** One more read of the catalog and one more ticket for each home of a take, and about 40 bytes in a camera's ticket.

**A second attempt without keys.** With that limit removed, the expected failure passed, and so did 285 other tests of the relay and the simulator before we stopped the run. But `viewers_of_a_small_full_relay_do_not_freeze_just_after_their_camera_returns` froze a viewer in its run at 730 ms, after 146 sound ones. No call is closed in it, so the further ticket only shifts the packets, and clusters with keys can presumably have that freeze. It was not traced, and the limit stays. `known_issue_without_keys_a_camera_with_a_fast_clock_does_not_outlast_a_close` shows what remains.
