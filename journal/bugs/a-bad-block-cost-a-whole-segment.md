# A bad block cost a whole segment

An independent test of the camera's side found it (camera-6). 870 of 900 frames were given up.

**Cause.** The scan stopped at a bad head.

**Fix.** It searches for the next good one.

**Test.** `a_damaged_head_costs_no_later_frame`
