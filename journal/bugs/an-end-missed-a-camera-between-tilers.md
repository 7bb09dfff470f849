# An end missed a camera between two tilers

**Found by.** An independent test of the clients (clients-40).

**How it showed.** A tiler hung, and `POST /end` was answered within the next second. The camera stayed live and recorded.

**Cause.** Only an ingest at which the call was running acted on an end.

**Fix.** A front cuts off its cameras of that call too, and offers their streams to no other tiler.

**Test.** `an_end_cuts_off_a_camera_that_is_between_two_tilers`.
