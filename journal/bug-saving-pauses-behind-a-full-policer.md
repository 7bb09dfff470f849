# Saving pauses behind a full policer

Reports: none; found while testing [the fix for a throttled ingest](bug-a-throttled-ingest-freezes-its-viewers.md). **Open.**

**How it shows.** A camera 140 ms away sends all its levels through a policer that they just fill. Saving paused for over 2 s in 5 runs of 248, at worst for 9.4 s. No frame was lost.

**Test.** `known_issue_saving_pauses_behind_a_policer_that_the_live_tracks_just_fill`, in `crates/lab/tests/uplink.rs`.
