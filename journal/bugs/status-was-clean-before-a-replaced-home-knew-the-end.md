# `status` was clean before a replaced home knew the end

Reports: none; found by a tester of [the fix for replaced homes](a-replaced-home-was-not-given-its-takes-end.md), on real processes.

**How it showed.** A camera was killed. One home was given a new disk, `status` was clean 0.3 s later, and so the other was given one too, as the guide says.
Every frame had three replicas, and yet `fetch` needed `--partial` for good, 4 times of 4. With 8 s between the two it did not.

**Cause.** A home with a new disk hears its witnesses for 5 s before it takes the other's word for the end. Neither `status` nor the other's drain waited for that.

**Fix.** While the camera is away and the other home says `second_hand`, a first-hand home counts the take as lacking a copy, and its drain as not over.
It stops 15 s after it met that home and saw it hold the last frames, so a home that can never vouch holds up nothing for good.

**Cost.** `status` and its metric show such a take as lacking one frame for some 5 s after a new disk, and a drain may take that much longer.

**What is left.** The wait begins only once the two homes have met, so `status` is still clean for a moment after the new disk starts. On real processes the other's drain then waited all the same, 5.2 s.
But when the other was killed and wiped 0.1 s after, the take needed `--partial` as before, 1 time of 1. A new disk would have to pass for starting until its peers have met it. That was not tried; the guide now says to wait 10 s.

**Test.** `homes_whose_disks_are_replaced_as_soon_as_no_copy_is_lacking_still_know_the_end`, and for what is left `known_issue_no_copy_is_lacking_until_a_replaced_home_has_met_the_other`.
