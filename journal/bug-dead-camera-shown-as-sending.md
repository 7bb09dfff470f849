# With one of two relays down, a guide saw a dead camera as sending

Reports: player-7.

**How it showed.** The guide's page said "Live" 40 s after the camera had died, and viewers were told that their connection was lost.

**Cause.** The camera counted as missing only when every candidate had said so, and the dead standby never did.

**Fix.** Only candidates that have spoken and still answer count, and the viewer looks again at every wake.

**Test.** In `crates/relay/tests/cluster/`: `a_guide_is_told_that_the_camera_is_dead_although_one_of_two_relays_is_too`.
