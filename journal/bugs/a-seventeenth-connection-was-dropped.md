# The oldest of 17 waiting connections was dropped

**Found by.** a review of the limits in the guides (L26).

**How it showed.** Its pictures were counted in `dropped`, and never recorded.

**Cause.** Its log was erased with it, although that had all of it on disk.

**Fix.** It is recorded from its log. The next connection begins a new take, so that the export keeps their order.

**Test.** `connections_for_which_there_is_no_room_to_wait_are_recorded_in_their_place`.
