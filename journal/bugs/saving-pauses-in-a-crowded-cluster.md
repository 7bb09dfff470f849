# Saving paused for over 4 s in a crowded cluster

Reports: none; trial 6074000002, one of about 2,000 fresh ones.

**How it showed.** Four relays of 53 Mbit/s have 491 viewers asking. When the ingest was cut off, saving stood still for 4.4 s, which is longer than this family of trials allows.

**Cause.** The third replicas were on a relay that the camera had lately left, so it chose one that had nothing of the take. That took 1.3 s, with the dialling. The new home then needed 58 frames of chains before one more could be saved.
Only the other home sent them, and it had just taken on the failed relay's viewers and the live path, which left it 5 Mbit/s. The third holder had every one of those frames and egress to spare,
but to it they had their three replicas.

**Fix.** A home that lacks saved frames in its camera's chains says so in its `status` to other relays. The first holder outside the pair sends them from the newest end, as frames that a camera is waiting for.
It does not leave that to a holder that has missed a heartbeat, since the relay that has just failed is one.

| Crowded trials with four relays, 106 seeds | Pauses over 2 s | 2.5 s | 4 s | Longest | This trial |
|---|---|---|---|---|---|
| Before | 14 | 9 | 3 | 4.6 s | 4.4 s |
| After | 12 | 6 | 0 | 3.9 s | 3.3 s |

**Cost.** The third holder's tiles make way for a second or two. Those trials had no more gaps in the picture than before. With three relays the new home is the third holder, and little changes.
The rest of such a pause is the choice of a home, and chains of up to 8 s that must cross what the bases leave.

**Tests.** `a_third_holder_sends_a_new_home_its_chains_while_the_other_home_is_short_of_egress`, and `saving_pauses_for_under_four_seconds_in_a_crowded_cluster_whose_ingests_fail` in `crates/lab/src/chaos/tests.rs`.
