# Jitter made a newcomer cut its share, and a lone viewer was told of a crowd

Reports: none; found while trying to break the rules for [crowded links](../crowded-links.md).

**How it showed.** Lone viewers behind a radio that delivers every 12 ms had an `age` of 340 ms at p99, where it had been 294. Under 20 ms of jitter, 15% of turns were in time where 19% had been.

**Cause.** A newcomer whose packet has waited 7 ms holds its tiles for a moment. That pause was an overload like any other, so the share was cut to what passed. The base alone, and under jitter, seems to pass very slowly.
The link then counted as crowded, and the viewer lengthened its delay.

**Fix.** That pause cuts the share only once a packet has met a queue of 35 ms, or at heavy loss. The age is 288 ms again, and crowds freeze no more often. On LTE traces, whose queues are real, p99 is still 30 ms above what it was.

**Test.** `a_newcomer_cuts_its_share_for_a_queue_and_not_for_jitter` in `crates/cc/src/overload.rs`.
