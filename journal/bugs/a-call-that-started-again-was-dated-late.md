# A call that started again was dated late

**Found by** an independent check of a whole cluster's record (census-5).

**How it showed.** A camera with viewers finished, and the next began at once. Its `call.started` was dated about three seconds after the `started_ms` of its own `call.ended`.

**Cause.** The next run's rows are held until the last one's viewers have left. The event got the date of their release.

**Fix.** It gets the row's date, as the run does.

**Test.** `a_viewer_who_sees_the_end_has_left_though_the_next_take_is_reported_first`.
