# With one of two relays down, a guide saw a dead camera as sending

Reports: player-7.

**How it showed.** The guide's page said "Live" 40 s after the camera had died, and viewers were told that their connection was lost.

**Cause.** The camera counted as missing only when every candidate had said so, and the dead standby never did.

**Fix.** Only candidates that have spoken and still answer count, and the viewer looks again at every wake. A relay that is new to the call declares
its take until it misses the camera itself, which showed a guide `live` for 0.8 s after a failover. Such a first word must now stand for a second.

**Test.** In `crates/relay/tests/cluster/`: `a_guide_is_told_that_the_camera_is_dead_although_one_of_two_relays_is_too` and
`a_relay_that_is_new_to_the_call_does_not_tell_a_guide_that_a_dead_camera_is_back`.
