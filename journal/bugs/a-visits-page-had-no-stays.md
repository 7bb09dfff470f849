# A visit's page had no stays, although viewers had watched

**Found by** the browsers' test of a visit, which failed now and then on busy cores, and an independent test of a whole cluster's record.

**How it showed.** A visit of two viewers read "0 stays".

**Cause.** It is inferred from the code. An edge can report a viewer before a home reports the camera. `participants.joined` then came before `call.started`, and a page reads only the events from that on.

**Fix.** Such an arrival is told straight after the start, or after 15 s if no start comes.

**Test.** `a_viewer_who_is_reported_before_the_camera_joins_after_the_start`, in `crates/server/src/events/tests/bills.rs`.
