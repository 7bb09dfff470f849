# Rough uplinks freeze viewers

Reports: none; found while testing [the fix for a throttled ingest](bug-a-throttled-ingest-freezes-its-viewers.md). **Open.**

**How it shows.** With no relay failing, on uplinks of 5 to 80 Mbit/s, viewers froze in 2 runs of 150 with jitter, batches and reordering, and in 4 of 150 with 5 to 15% of loss.

**Tests.** The three `known_issue_*` tests that use `assert_nobody_freezes`, in `crates/lab/tests/uplink.rs`.
