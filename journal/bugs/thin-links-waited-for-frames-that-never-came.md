# Viewers on thin links kept a delay for large frames that their camera never makes

Reports: none; found while trying to break [the longer delay](far-viewers-on-twice-the-base-froze.md) on twice the base.

**How it showed.** With a moving camera, viewers on 2.05 to 2.35 times the base saw a picture that was 700 ms old, where it had been 310 with no freeze. If a link only dipped so low, p99 rose from 290 to 545 ms, and the `stall` guard failed.

**Cause.** Under 2.4 times the base every viewer reckoned with a frame of 800 ms of the base. Only a camera whose keyframes are cut and then sharpened makes those.

**Fix.** A viewer reckons with at most three times the largest predicted frame that it has seen of the take. A newcomer's chain has the frames that sharpen the last keyframe, so it knows from the start.
The ages are 305 to 320 ms again. Viewers of a fixed camera keep the long delay, which takes their stall from 1,700 to 130 ms a minute.

**Cost.** Far viewers of a walking camera on twice the base stall for 760 ms a minute through five pauses, where the long delay left 510. Neither froze in eight runs.

**Tests.** `on_twice_the_base_the_delay_stays_short_for_a_camera_that_makes_no_large_units` in `crates/client/src/playout/tests.rs`, and
`viewers_on_twice_the_base_of_a_camera_without_large_frames_keep_a_short_delay` in `crates/lab/tests/freezes/crowds.rs`.
