# Without a camera, a relay's failure silenced voices for over 800 ms

Reports: player-13.

**Cause.** Voices come by the connection that is asked for video, and a standby without a camera was not asked until the edge had failed for good. And a relay noticed a partition early only by the feedback on the base.

**Fix.** When the edge is silent, a standby that has no camera is asked as well. While there is no base, signals start the same pings as unanswered media does: about twelve a second on each link, as long as somebody talks.

**Tests.** `without_a_camera_voices_are_back_within_half_a_second_when_a_relay_dies` and `without_a_camera_voices_are_back_within_half_a_second_when_a_relay_is_cut_off`, in `crates/relay/tests/cluster/room.rs`.
