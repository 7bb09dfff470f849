# A slow wall clock shut a relay out of its cluster

**Found by.** [The check of the room](../check-of-the-room.md).

**How it showed.** A relay whose wall clock was over ten minutes behind had no picture to give, and took all other relays to be silent.

**Cause.** The tokens that it shows other relays last ten minutes. It dated them by its own clock, and they were judged by theirs.

**Fix.** Every 2 s a relay reads the `Date` of one other member's answer over HTTPS (`node/src/clock_lag.rs`), and its own tokens last longer by the greatest lead that it has seen. Tokens that never expire would have been simpler, but one that leaked would be good for as long as its key.

**Test.** `a_relay_that_has_found_its_wall_clock_to_be_behind_is_believed_by_the_others` covers the dating. `a_node_dates_its_tokens_by_the_latest_clock_and_judges_others_by_the_majority` covers the asking. It was also tried on real processes under libfaketime: a viewer who dialled only a relay that was 30 minutes behind had no frame in 10 s before, and 265 after.

**Cost.** One TLS handshake every 2 s for each relay. A relay is refused until it has asked, and one relay that is ahead is found only as its turn comes. Ingests ask in the same way. They first need the list of relays, and the token for that lasts a century, but names a call that does not exist.
