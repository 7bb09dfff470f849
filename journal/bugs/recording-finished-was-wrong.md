# `recording.finished` was short, missing or about another visit

**Found by.** Independent tests of the API and of histories (api-16, history-3, api-19, api-27).

**How it showed.** It gave 46 s of 70 while the archive was down. It never came for a recording that was wholly in a spool. It named the visit before, if the last one was deleted at once.

**Cause.** It chose recordings by their dates, and ignored a listing's doubt.

**Fix.** It names the visits that have the run's takes. It waits while one of those grows, while takes may be hidden, and while only a spool has the last take.

**Test.** `only_a_runs_own_recording_is_announced_and_only_once_all_of_it_is_known`.
