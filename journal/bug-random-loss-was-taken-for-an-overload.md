# Random loss is taken for an overload

Reports: none; found while varying the links of freeze-1, whose fix caused it. **Open.**

**How it shows.** On links of their own, of 3 to 12 times the base, that lose 5% of packets at random, viewers' focus is sharp for 22% of the time. On commit caaae12 it was 75%. At 2% of loss nothing has changed.

**Cause.** Over 4% of loss behind 20 ms of queue counts as an overload, which stops tiles for 300 ms. On one seed `--set cc.overload_loss_queue=60ms` or `--set cc.overload_loss=0.1`
brought the sharpness back. But eight viewers behind a shallow buffer then froze in 19 and in 1 of 30 runs, where they now do in none.

**Test.** `known_issue_random_loss_of_one_packet_in_twenty_is_taken_for_an_overload`, in `crates/lab/tests/freezes.rs`.
