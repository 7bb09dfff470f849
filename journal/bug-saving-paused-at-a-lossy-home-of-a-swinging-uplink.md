# Saving paused when a home of a camera on a swinging uplink lost what it sent

Reports: none; found by [the outside check](outside-check.md). **Open; no fix has been tried.**

**How it showed.** With `--record=fit` on an uplink of 3 to 12 Mbit/s, saving paused for 2,097 ms while a relay could send only small packets. The limit is 2 s. No frame was lost.
The simulator lacks that very fault. With five homes in turn losing half of what they send, saving paused for over 2 s in 7 runs of 17, and for up to 3.4 s.

**Cause.** Not traced.

**Test.** `known_issue_saving_pauses_when_homes_of_a_camera_on_a_swinging_uplink_lose_what_they_send`, in `crates/lab/tests/recording.rs`, is expected to fail.
