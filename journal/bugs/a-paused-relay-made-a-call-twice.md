# A paused relay made a call twice

**Found by** an independent test of what a back end relies on (bills-2).

**How it showed.** A `POST /api/calls` waited at a relay that stood still, while its repeat made and recorded the call at another. The first relay then made `hall2` beside `hall`.

**Cause.** It passed over a name that had a recording and was not in its own copy of the calls, which was behind. It thus never saw that the same request had made that call.

**Fix.** It reads the name's record from the catalog before it passes over it.

**Test.** `a_request_whose_repeat_has_made_and_recorded_its_call_elsewhere_makes_no_second`, in `crates/server/src/api/calls.rs`.
