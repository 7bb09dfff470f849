# Nothing could be deleted from a full disk or bucket

**Found by.** An independent test of the recording core (saved-6, saved-17).

**How it showed.** `delete` and `expire` failed, and freed nothing.

**Cause.** A tombstone was written before any frame was removed, and a bucket's quota was not recognised.

**Fix.** If there is no room for the tombstone, the frames go first. The catalog has it by then.

**Test.** `a_tombstone_for_which_there_is_no_room_frees_its_takes_room_all_the_same`, `a_deletion_makes_room_in_a_bucket_that_has_reached_its_quota`.
