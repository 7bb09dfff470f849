# A backlog waited at the tiler that reached no relay

**Found by.** An independent test of the connectors and the pool (feed-6).

**How it showed.** A standby took over from a tiler that was cut off. That one had the most room, so it was lent its own backlog, and the recording had a hole for as long as it stayed cut off.

**Cause.** A front ranked tilers by their cores alone, and waited for a loan without a limit.

**Fix.** It asks the tiler every 3 s whether it reaches a relay, and takes the loan back after two misses if another tiler does. The one that has failed last is tried last.

**Test.** `a_backlog_is_taken_back_from_a_tiler_that_reaches_no_relay`.
