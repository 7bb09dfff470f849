# One close acted twice

Found by an independent test (api-14).

**How it showed.** A relay that was paused in a `close` closed the call again after a retry and an opening.

**Cause.** The order had no condition.

**Fix.** It names the opening that it ends, and its router reads the catalog first, for up to 500 ms.

**Test.** `a_close_that_comes_late_does_not_end_the_next_visit`, in `crates/relay/tests/cluster/orders.rs`.
