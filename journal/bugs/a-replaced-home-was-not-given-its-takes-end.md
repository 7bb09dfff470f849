# A replaced home was not given its take's end

Reports: none; found by a tester of [the fix for refilled homes](refilled-homes-vouched-for-a-takes-end.md), on real processes.

**How it showed.** Among five relays a camera was killed, and its homes' disks were replaced 25 s apart. Every frame had three replicas, and yet `fetch` failed for good: frames "may have been saved" beyond the end.

**Cause.** A home with a new disk vouches for the end again once it has the other home's last frames. With relays to spare, the missing replicas went elsewhere, and it was never sent those.

**Fix.** A first-hand home sends a second-hand one the frames since the manifest's `settled`, or at least the last, while the take may go on and its camera is away.

**Cost.** A fourth replica of those frames, mostly under a second of the take. A take that an earlier build left with two second-hand homes still needs `--partial`.

**Test.** `homes_whose_disks_are_replaced_in_turn_still_know_the_end_among_spare_relays`.
