# Nothing led to a deleted call's visits

**Found by.** An independent test of the pages (screens-34).

**How it showed.** The visits of a deleted call that was not recorded last for 30 days, and the owner's page had no way to them.

**Cause.** Only cards and recordings lead to visits, and the API lists no deleted calls.

**Fix.** The page remembers the calls that it has deleted for 30 days, and links to their visits. A call that was deleted in another browser or by the API is not among them. The guide gives the address for those.

**Test.** `a call that was not recorded has a page that says who came and how the picture was`.
