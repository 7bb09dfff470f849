# Voices stopped at a relay that a failover had filled

Reports: none; found by the outside check.

**How it showed.** In a full cluster a listener went without a voice for 700 to 900 ms after a relay's failure, while its picture went on. In `sim` it was over 500 ms in 9 runs of 12, and up to 5.6 s.

**Cause.** Voices got only what the bases left of the 63% of the egress that admission fills. A failover takes a relay beyond that until viewers have been moved off, so they got nothing, though tiles did.

**Fix.** Voices and pointers may always take 4% of the egress, if the bases and recordings leave that. They still give way while bases have been queuing for 200 ms.
No gap was then over 500 ms in 24 runs, and the longest freeze was the same, at 349 ms. Where a relay's listeners need more than that share, the voices that began last are still left out.

**What is left.** Real processes still had gaps of 0.6 to 1.0 s in two full clusters, and so has nearly every simulated run in which all of a full relay's viewers listen. The cause has not been sought:
`known_issue_voices_stop_at_failures_in_a_full_cluster_where_everyone_listens`.

**Cost.** A keyframe that goes to all of a full relay's viewers takes about 4% longer.

**Tests.** `voices_go_on_at_a_relay_that_a_failover_has_filled`, in `crates/lab/tests/freezes/voices.rs`. The last case of `voices_that_begin_in_a_full_relay_get_only_what_the_bases_leave_and_tiles_make_way` had asserted that they get nothing.
