# Two uses of a call had one end

**Found by** an independent test of the API and its events (api-9), and a check of cameras, the room and replays.

**How it showed.** A call that was closed and used again 8 s later had one `call.ended`. So had two uses during an outage of etcd.

**Cause.** The end waited for the last stay to time out, and the next take cancelled it.

**Fix.** A take that follows a finished one first ends that run and its stays.

**Test.** `a_call_that_is_used_again_at_once_ends_first_even_if_a_viewer_has_vanished`, in `crates/server/src/events/tests/bills.rs`. `a_pause_within_an_outage_of_the_catalog_is_not_billed_and_a_late_word_makes_no_stay` asserted the joined calls, and now asserts two.
