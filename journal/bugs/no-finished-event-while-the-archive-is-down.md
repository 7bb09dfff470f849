# `recording.finished` does not come

**Found by.** an independent test of what a back end relies on (bills-4).

**How it showed.** `recording.finished` does not come.

**What it takes.** The archive is down.

**Cause.** The keeper got no listing while there was any doubt, and a silent archive is one.

**Fix.** If only the archive is silent, a recording that has had no event is told as the API lists it, and so as not `whole`. All marks stay, so it is told again once the archive is back. One that has been told waits, since the archive may have a part of it.

**Test.** `a_new_recording_is_told_while_the_archive_is_down_and_again_when_that_is_back`.
