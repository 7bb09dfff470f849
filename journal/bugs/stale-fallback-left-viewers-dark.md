# A stale fallback left viewers dark

Found by an independent test of the live core (live-8).

**How it showed.** A relay of the spare region was removed. When their own region died later, four of twenty viewers stayed dark for good.

**Cause.** A viewer was told of one relay in each other region, once.

**Fix.** The standby keeps what it has told each viewer, and tells it again when a new member list changes that, for up to 64 viewers of a call in each tick (`relay/src/fallbacks.rs`).
Room that is left in the message goes to a second far relay, since a static list shows no deaths. It costs up to three endpoints of memory for each standby.

**Test.** `viewers_outlive_their_region_after_the_fallbacks_that_they_were_first_told_have_left`, in `crates/relay/tests/cluster/stale_lists.rs`.
