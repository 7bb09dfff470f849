# A closed call could not be opened again

**Found by.** The last independent check of a whole cluster's record (seed 77109).

**How it showed.** `POST /open` failed for all 120 s of retries, until 79 s after the last fault, with "the call was closed while it was being opened". Nobody closed it then. Before that came repeated closes by its guide and its owner, a relay that was given up, and a rebuild. A relay's clock was wrong for 15 s of the retries.

**Cause.** It is not known. A guess is that `Order::Reopen` never matches once a relay dates the end otherwise than the catalog. A small attempt with closes and a rebuild did not repeat it, and no older build was tried.

**It is open.** No fix was tried, and it has no test.
