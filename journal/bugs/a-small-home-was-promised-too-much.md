# A small home was promised more relays than it could feed

Reports: freeze-7.

**How it showed.** On `thin.toml`, seed 2029, a viewer froze for up to 753 ms in 3 of 8 harmless variations.

**Cause.** A very still picture's keyframe is sharpened by two more frames as large, 200 kB in 270 ms. Admission counted the keyframe and the first of them, so a home of 10 Mbit/s took on viewers and relays that it could not send all three.

**Fix.** The burst that admission reserves for includes the next two reference frames too, as far as each is larger than four frames usually are.
But one keyframe may be twice the mean, so that was not enough. A relay that needs over 30 ms for a keyframe now sends the base to its own viewers before relays that only stand by.
And a newcomer must itself fit within a relay's share, where it used to be enough that the others did.

Seed 2029 then still froze in about one harmless variation of ten, until admission [counted what a failure adds](small-relays-admitted-too-many.md).

**Cost.** Fewer viewers of such a camera are admitted. Other footage is reserved what it was, and each relay admits at most one viewer fewer.

**Tests.** `all_the_frames_that_sharpen_a_keyframe_count_towards_its_burst` in `crates/proto/src/cache.rs`, `a_small_relay_is_not_given_a_viewer_that_takes_it_over_its_share`, and `homes_on_thin_egress_share_the_sending_of_a_keyframe` in `crates/lab/tests/freezes.rs`.
