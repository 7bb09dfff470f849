# A throttled home restarted the camera's patience

Reports: none; found when a test failed after a change that only moved its packets.

**How it showed.** Saving paused for 2.4 s while a second home was throttled.

**Cause.** The home synced the awaited frame after 750 ms, and then took as long again to confirm it. In between, for an RTT, saving waited for both homes alike, and the camera began to count anew.

**Fix.** The count goes on through such a moment, until a frame is saved. It costs nothing.

**Test.** `saving_pauses_for_under_two_seconds_when_a_home_is_throttled`, in `crates/lab/tests/recording.rs`.
