# A drain that was cut short passed for an orderly one

Reports: found by a developer while [making drains hand their takes over](drained-relays-took-their-recordings-with-them.md).

**How it showed.** A relay that could reach no other began to drain, and was killed, or etcd went down until it had exited. The others listed it as drained, and would have forgotten it ten minutes later.
Reads then no longer miss it, whatever it alone had.

**Cause.** The record of a draining relay meant "forget me once I am gone" from the start, and only a last write took that back.

**Fix.** It is the other way round. While a relay drains, its record and its key on the roll say `is_handing_over`, and one that ends so is lost. Only its last write, after the handover, says otherwise.

**Cost.** A new optional field in etcd. A relay that had handed all over, but is killed or cannot reach etcd before it says so, is listed as lost until it returns or is deleted. So is one that gets a second signal.
Relays of earlier releases neither write nor read the field, and go on as before.

**Tests.** With a real etcd, `a_relay_that_is_killed_while_it_drains_stays_listed_as_lost` and `a_relay_that_loses_etcd_while_it_drains_stays_listed_as_lost`.
Without one, `a_relay_that_was_still_handing_over_is_missed_unless_it_has_said_that_it_is_done`.
