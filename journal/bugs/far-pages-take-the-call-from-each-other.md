# Two far Go live pages took the call from each other for ever

**Found by.** An independent test of WHIP (whip-3).

**How it showed.** At 200 ms from the ingest, a page that was replaced connected again and cut the other off. The call changed its camera ten times in 40 s.

**Cause.** A page learns of a takeover from the answer to its `DELETE`, for which it waited 1 s. On a cluster that takes six round trips.

**Fix.** It waits for 1 s more than twice the time that its offer took, which has had the same round trips.

**Cost.** A far page whose link is cut waits that much longer before it connects again.

**Test.** The one on a far server in `web/test/whip.test.ts`.
