# `publish` reports lost pictures and exits with 1, although the recording has them all

**Found by.** an independent test of suspected losses and wrong answers (leads-11). It is open.

**How it showed.** `publish` reports lost pictures and exits with 1, although the recording has them all.

**What it takes.** The H.264 is interlaced, and its fields have their own timestamps.

**Cause.** It has not been placed in the code here.

**Fix.** None has been tried.

**Test.** `known_issue_fields_count_as_lost_pictures`, which is expected to fail.
