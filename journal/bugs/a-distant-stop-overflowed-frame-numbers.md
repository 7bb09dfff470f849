# A distant stop overflowed frame numbers

Reports: none; from the end of the report on relays.

**How it showed.** With overflow checks on, a report whose movement ends years ahead panicked in the feed.

**Cause.** The time until the stop became a count of frames, which was added to a frame's number.

**Fix.** A stop is taken to be at most 10 s ahead, and no time counts as more than a million frames. The hostile fuzz targets now refuse to run without
overflow checks, and also fail on too much memory or allocation.

**Test.** `a_stop_that_lies_years_ahead_overflows_nothing`.
