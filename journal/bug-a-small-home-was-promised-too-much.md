# A small home was promised more relays than it could feed

Reports: freeze-7.

**How it showed.** On `thin.toml`, seed 2029, a viewer froze for up to 753 ms in 3 of 8 harmless variations.

**Cause.** A very still picture's keyframe is sharpened by two more frames as large, 200 kB in 270 ms. Admission counted the keyframe and the first of them, so a home of 10 Mbit/s took on viewers and relays that it could not send all three.

**Fix.** The burst that admission reserves for includes the next two reference frames too, as far as each is larger than four frames usually are.

**Cost.** Fewer viewers of such a camera are admitted. Other footage is reserved what it was.

**Tests.** `all_the_frames_that_sharpen_a_keyframe_count_towards_its_burst` in `crates/proto/src/cache.rs`, and `homes_on_thin_egress_share_the_sending_of_a_keyframe` in `crates/lab/tests/freezes.rs`.
