# A confirmed order was called pending

**Found by.** A lead from an independent test of the operator's tools.

**How it showed.** Seconds after a restore, `panorelay call` said `pending` of orders that had been confirmed.

**Cause.** It takes no restore. To a relay that has just found a call, all its decisions are news until a home has echoed them. An order waited for that, and a question did not.

**Fix.** A question waits as an order does.

**Test.** `a_relay_that_has_just_found_a_call_does_not_call_its_confirmed_lock_pending`, in `crates/cli/tests/cluster/api/rights.rs`.

**Cost.** The answer takes two seconds if something really is pending.
