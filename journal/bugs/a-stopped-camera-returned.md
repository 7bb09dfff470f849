# `camera.returned` came for a camera that had stopped

**Found by.** An independent test of the clients (clients-9).

**How it showed.** Thirty seconds after the last picture by RTMP, the waiting ingest changed homes. `camera.returned` and `camera.lost` followed, and the end was dated late.

**Cause.** A new home took the first frame that it saw of a take for a new one, if it heard the camera.

**Fix.** Unless the take is under two seconds old, a home must see it gain a frame.

**Test.** `a_new_home_calls_an_old_take_live_only_once_it_gains_a_frame`.
