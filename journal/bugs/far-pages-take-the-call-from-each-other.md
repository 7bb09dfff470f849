# Two *Go live* pages take the call from each other for ever

**Found by.** an independent test of WHIP (whip-3). It is open.

**How it showed.** Two *Go live* pages take the call from each other for ever.

**What it takes.** They are 200 ms from a cluster's ingest.

**Cause.** The test read the code of a322ce73, and points to `web/src/live/whip.ts:16`, `whip/http.rs:56`.

**Fix.** None has been tried.

**Test.** `known_issue_far_pages_take_the_call_from_each_other`, which is expected to fail.
