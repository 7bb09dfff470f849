# A recording was announced as empty

**Found by.** An independent test of the core (core-24).

**How it showed.** `recording.finished` gave 0 s and not `whole`, for good, although the recording was whole.

**Cause.** The node that made the event could not reach the holders, and counted only frames within reach.

**Fix.** The event waits until the holders answer, or are given up.

**Test.** `a_visit_is_out_of_reach_only_while_none_of_its_holders_answers`, `only_a_runs_own_recording_is_announced_and_only_once_all_of_it_is_known`.
