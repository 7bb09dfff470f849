# "Safe" with a zone down, after a region was renamed

**Found by.** An independent test of the operator's tools (operator-4).

**How it showed.** Three relays were given a region, and one zone was then killed. `status` said safe.

**Cause.** A record keeps the region in which it was made. With no relay there, only two copies and no zone were wanted.

**Fix.** If no relay has a record's region, that of its holders counts.

**Test.** `takes_of_a_renamed_region_still_need_all_their_copies`.
