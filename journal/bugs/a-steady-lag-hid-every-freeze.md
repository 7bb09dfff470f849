# A steady lag hid every freeze

**Found by** reading the code, in an independent test of the fixes to events (undo).

**How it showed.** Once a camera's pictures had become 500 ms later than at their best, and stayed so, no viewer's freezes were a finding for the rest of the take.

**Cause.** A minute counted as the camera's fault by its greatest lag. But viewers freeze when the lag changes, and their buffers absorb one that stays.

**Fix.** A minute also keeps its least lag, and the greatest is compared with the least of that minute and the one before. A page's first minute, and those of release 0.5, are compared with zero as before.

**Test.** `a_steady_lag_of_the_camera_hides_no_viewers_freezes`.
