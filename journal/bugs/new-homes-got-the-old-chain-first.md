# New homes got the old chain before the missed frames

**Found by.** The random trials in which both homes die.

**How it showed.** Far viewers of a far fixed camera waited 1.5 s for a picture.

**Cause.** The camera dialled its dead homes first, and then sent two new ones the whole chain at once, oldest first.

**Fix.** [Thin links at one relay's failure](../thin-links-at-a-failure.md) has the causes, the changes and their figures. With only three relays it can still take 1.5 s.

**Test.** `far_viewers_of_a_far_fixed_camera_wait_under_a_second_when_both_homes_die`.
