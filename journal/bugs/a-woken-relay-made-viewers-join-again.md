# A woken relay made viewers join again

**Found by** an independent test of the API and its events (api-10).

**How it showed.** Three viewers made six stays when their paused relay woke after they had left.

**Cause.** The ledger had forgotten their stays. The relay also took the packets in its socket for signs of life.

**Fix.** Closed stays are remembered. A shard dates what it reads just after a pause to the start of that pause.

**Test.** `what_waited_through_a_pause_is_no_sign_of_life`, in `crates/relay/tests/cluster/meters.rs`.
