# A viewer was billed while serve was down

**Found by** an independent test of the API and its events (api-5), and a new user's test (user-10).

**How it showed.** A viewer who watched for 10 s on each side of a stop of 60 s was billed 82 s. Two visits that were days apart had one start, one end and one bill.

**Cause.** The ledger's timeouts counted only the seconds in which a keeper ran.

**Fix.** They go by the measured time, which includes a break as far as every clock that saw it agrees. See [the design](../usage-by-measured-time.md).

**Test.** `the_time_for_which_everything_was_stopped_is_not_billed_and_can_end_a_call`, in `crates/server/src/events/tests/bills.rs`.
