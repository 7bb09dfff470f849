# An offline camera outlasted a close

Found by an independent test (rights-20).

**How it showed.** A camera that was away during a close and an opening went on in its take, so the old share link played the next visit.

**Cause.** A take was refused only while the call was ended.

**Fix.** A camera is refused if its ticket is for that take and from before the last opening. It still saves its backlog.

**Test.** `a_camera_that_was_away_while_its_call_was_ended_and_opened_does_not_go_on`, in `crates/relay/tests/cluster/orders.rs`.
