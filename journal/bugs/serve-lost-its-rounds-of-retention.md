# `serve` lost its rounds of retention to its relays

**Found by.** An independent test of the API (api-2).

**How it showed.** Once any call had a `keep_s`, recordings outlasted `--keep-recordings` by up to a dozen rounds.

**Cause.** The relays took the lease, and do not know that setting.

**Fix.** A node with a time of its own runs every round.

**Test.** `a_node_with_its_own_time_to_keep_does_not_leave_its_rounds_to_others`.
