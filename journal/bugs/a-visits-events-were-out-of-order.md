# A visit's events were out of order

**Found by** an independent test of the pages (screens-20).

**How it showed.** A problem's end came after a later loss of the camera.

**Cause.** They were listed as they were made, and some are made half a minute after their time.

**Fix.** The page sorts them by time. The report's other two points stand: a stay includes the wait for the camera, and a tab that is opened anew by a shared link has a new seat.

**Test.** `a_pages_events_are_in_the_order_of_their_times`, in `crates/control/src/visit/tests.rs`.
