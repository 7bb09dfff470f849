# A herd was held back by a declared base

Reports: none; found while attacking the fixes of relay-7 and relay-11.

**How it showed.** Ten viewers asked for media at once, on a relay that had room for them all by admission's count. Two were started.

**Cause.** Admission and each tick count a base as far as it is believed. Between ticks, each feed that started was counted at the declared rate, up to five times as much.
So a failover's herd was held back, and a camera's word alone could take the room of other calls' feeds until the next tick.

**Fix.** All count what is believed.

**Test.** `a_herd_is_started_by_what_is_believed_of_its_base_and_not_by_what_is_declared`.
