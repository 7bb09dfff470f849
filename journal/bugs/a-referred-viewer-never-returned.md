# A viewer that was sent across a cut never returned to its region

**Found by.** An independent test of the core (core-26).

**How it showed.** A newcomer dialled its own region while that was cut off from the camera's, and was sent there. It was still served from there 40 s after the cut had ended.

**Cause.** A viewer is moved back to the region of its first edge, and this one's first edge was the far one.

**Fix.** The relay that refers a newcomer names itself in the newcomer's ticket. An edge in another region then looks for a place near that relay, as after any failover. Clients need no change.

**Test.** `a_newcomer_that_was_sent_across_a_cut_returns_to_its_region_once_that_is_mended`.
