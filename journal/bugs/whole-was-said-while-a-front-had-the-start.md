# `whole` was said while a front had a live call's start

**Found by.** An independent test of the fixes to spools (spools-5).

**How it showed.** A call's first tiler reached no relay, and was lost. The API said `whole` while the first 11 s were still a backlog.

**Cause.** Only holes between saved frames counted.

**Fix.** A live recording is not `whole` while a spool has input that began over 5 s before the live take, and that names no listed take. `export` still says nothing of a missing start, since a spool's entry outlives its input by up to 2 s, and that would fail exports of short calls that are complete.

**Test.** `a_live_recording_waits_for_a_spool_that_has_its_start`.
