# A drain dropped what had arrived, and reported success

Reports: ingest-8.

**How it showed.** The last 36 frames were not recorded. With a relay away the ingest gave up after 10 s, and exited with 0. A reconnect dropped the queue too.

**Cause.** The call stopped at once, and its failure was only logged.

**Fix.** A drain closes the connection, takes what the socket holds, and plays it all. It waits for relays as long as the camera keeps frames, and `ingest` and `serve` exit with 1 after any loss.
Cutting the camera off first was not enough: it began a take on another ingest, and relays refused the rest of the old one. So a call first plays three times as fast,
until it has caught up ([at first for 20 s at most](a-drain-gave-up-on-a-camera-far-ahead.md)). At a reconnect the older connection
likewise plays out first, for up to 10 s.

**Test.** `a_drain_records_all_that_had_arrived`, `a_drain_saves_all_of_a_camera_that_is_ahead_and_moves_to_another_ingest`, `a_drain_waits_for_a_relay_while_frames_are_kept_and_then_fails` and `what_had_arrived_is_recorded_though_the_camera_connects_again`, in `crates/cli/tests/cluster/cameras.rs`.
