# A take without saved frames kept a recording from being whole

**Found by.** An independent test of clients and connectors (watch-3).

**How it showed.** A tiler was lost with its spool just after it had begun a take. Its front had every picture recorded again, and the recording was never `whole`.

**Cause.** A take that its camera has not ended is excused if another goes on from its last saved frame. One without any had no such frame.

**Fix.** Such a take ends where it begins, so it is excused if another has its first picture. One that has not even said where it begins is still not excused, since nothing shows what it had.

**Test.** `a_take_that_has_saved_nothing_is_continued_only_by_one_that_has_its_start`.
