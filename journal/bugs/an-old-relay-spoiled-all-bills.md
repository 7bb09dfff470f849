# An old relay spoiled all bills

**Found by** an independent test of the operator's tools (ops-8).

**How it showed.** One relay of four was left on release 0.4. Viewers of 12 s at the other three were billed about 1 s each.

**Cause.** That relay took the keeper's lease, could not read the others' reports, and removed them as damaged.

**Fix.** The log's span is stored in a form that releases 0.4 and 0.5 cannot read, and whose error tells them to upgrade. They read it before they make, copy, move or post an event.
A relay rewrites it along with its first report, and takes the lease from whoever has it. The old relay's own reports are still billed, and the keeper logs its number. [The design](../shutting-out-old-programs.md) has the options.

The first epoch after the upgrade also waited for that relay to give back a copy of the events, which release 0.4 does not keep. It no longer does, and it logs any other relay that it waits for.

**Test.** The three in `crates/server/src/events/tests/outdated.rs`.
