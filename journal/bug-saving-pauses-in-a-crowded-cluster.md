# Saving pauses for over 4 s in a crowded cluster

Reports: none; trial 6074000002, one of about 2,000 fresh ones.

**This is still open. Its cause has not been sought.**

**How it showed.** Four relays of 53 Mbit/s have 491 viewers asking. One is wiped, and the ingest is twice cut off. Saving stands still for longer than the 4 s that this family of trials allows, and then catches up.

**Test.** `known_issue_saving_pauses_for_over_four_seconds_in_a_crowded_cluster_whose_ingests_fail`, in `crates/lab/src/chaos/tests.rs`, is expected to fail.
