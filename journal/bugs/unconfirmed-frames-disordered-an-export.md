# Frames that were never confirmed disordered an export

**Found by.** An independent test of clients and connectors (watch-4).

**How it showed.** A tiler was lost while relays had its frames 0 and 2 to 12, and had confirmed none. The export succeeded with the pictures 2 to 8, then 0 and 1, then the rest.

**Cause.** An export reads all frames that relays have. But it divided takes only at the holes among their confirmed frames, and never at a missing start.

**Fix.** The order goes by the frames that are read, and a take comes after any of its stream that begins before its first frame. That alone failed once in 133 calls: a frame behind the hole could not be decoded, and displaced the backlog's. So unconfirmed frames behind a hole are left out if other takes have saved all their pictures.

**Test.** `frames_that_were_never_confirmed_come_after_the_backlog_that_has_those_before_them` and `those_behind_a_hole_are_left_out_if_the_backlog_has_them_all`.
