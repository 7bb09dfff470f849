# A revoked replay kept its notes

**Found by** an independent test of the pages (screens-3).

**How it showed.** After its link was revoked or its recording deleted, an open replay showed its notes and their pictures until a reload.

**Cause.** A replay lists its notes only while it plays, and kept the last list.

**Fix.** It has no notes from the moment that relays turn it away until it plays again.

**Test.** `a replay's notes go when its link is revoked` in `web/test/browser/drafts.test.ts`.
