# An ingest that waited for the calls still used a replaced key

**Found by.** An independent test of the fixes (fixes-34).

**How it showed.** A new ingest reached neither the catalog nor the relays' HTTP ports, and was sent a stream with a replaced key. It saved that stream in the call once it had the calls. At a drain it went live, and put the rightful camera out. It also called the API's present key wrong.

**Cause.** The wait for the calls ended at a drain. And a stream whose key no longer holds is recorded up to then, since it is taken to have come while the key was good. Nothing noted that this one had never been checked.

**Fix.** Such a connection is marked, and so is its log, by a file that holds the key. Nobody plays or encodes it until an ingest that has the calls has found the key good, even after a restart. A key that is not good may have been replaced only after the stream came, so the log is kept and named, and a drain fails.

Refusing every camera meanwhile would be simpler, but would lose what is filmed at a site whose link is down at the ingest's first start. The API's keys are refused all the same, now with the true reason: without the call's salt, anyone could fill the spool.

**Test.** The two tests in `crates/ingest/src/registry/unchecked.rs`.
