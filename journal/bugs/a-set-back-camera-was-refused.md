# A camera whose clock was set back was refused

**Found by.** An independent test of live calls (live-6).

**How it showed.** A camera that was five minutes fast died, and was started with the right time. It exited with "a later camera has the call" for as long as any viewer waited.

**Cause.** Relays keep a call's highest take number while anyone is in it, and refuse any lower one.

**Fix.** The refusal names that take if it has ended or stopped. A publisher that has just started, and for which that number is in the future, goes on with a take that is numbered above it. It keeps its input, and the frames before that are recorded as a short first take.
Letting relays accept the lower number was rejected, since caches, trunks and viewers all order takes by it.

**Test.** `a_camera_whose_clock_was_set_back_is_told_which_take_to_go_on_above`, and `a_camera_whose_clock_has_been_set_back_reaches_a_viewer_who_has_stayed` on real processes.
