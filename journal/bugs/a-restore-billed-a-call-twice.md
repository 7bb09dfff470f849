# A restore billed a call twice

**Found by** an independent test of the API and its events (api-23), an independent check of a whole cluster (history-7), and a test of the operator's procedures (operator-7).

**How it showed.** After a restore of etcd, the calls that were live in the snapshot lost their cameras, ended and were billed again, under new ids.

**Cause.** The keeper carried on with the snapshot's ledger, whose stays then timed out.

**Fix.** Each relay remembers its last report and the last event, and tells the ledger if the catalog lacks either. What was open then goes on only if the same take or session is reported again. Ids continue above all that any relay has seen. See [the design](../usage-by-measured-time.md).

**Test.** `a_backup_from_any_moment_of_a_call_that_has_been_billed_tells_nothing_more` and `a_call_that_outlasts_a_restore_is_billed_once_and_may_be_short`, in `crates/server/src/events/tests/bills.rs`.
