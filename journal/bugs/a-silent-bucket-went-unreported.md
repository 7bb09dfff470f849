# A silent bucket went unreported

**Found by.** An independent test of the core (core-29).

**How it showed.** The bucket's server was paused, and `status` was slow to say so.

**Cause.** An upload's progress cannot be seen, so it is given the time that it takes at 32 kB/s. That is ten minutes for 20 MB.

**Fix.** Every 10 s of an upload, a small request asks the bucket for a sign of life. The upload fails if that has no answer for 30 s. The report expected 10 s in all, which is a folder's limit. A bucket keeps its 30 s, since a request can wait behind uploads on a thin link. So the reported case, with small uploads, is unchanged: `status` tells after 30 s, and `list` waits that long at each of three relays.

**Test.** `a_large_upload_soon_fails_if_its_bucket_is_silent_and_goes_on_if_that_is_slow`, `known_issue_a_request_to_a_silent_bucket_waits_for_half_a_minute`.
