# An export left out sound after a gap

An independent test of the camera's side found it (camera-2). Three seconds of sound were missing after a drain.

**Cause.** The front counted pictures to time a keyframe that waited for the clock.

**Fix.** It asks a copy of the clock, which can still differ from a verdict that has seen more.

**Test.** `a_keyframe_that_still_waits_for_the_clock_is_placed_after_the_gap_before_it`
