# An export dropped a picture at each move

An independent test of the ingest found it. Nothing named the loss. It was then reproduced with a camera whose clock is 1.2% fast.

**Cause.** Such a camera's frames lie just over half an interval behind their pictures. The old take's last frame thus seemed to be the new one's first. A log reckoned what was kept in the same way.

**Fix.** A frame notes its picture's time where the two differ, in nine bytes. The export and the log go by that.

**Test.** `each_picture_is_exported_at_a_move_of_a_camera_whose_clock_drifts`, `a_crash_costs_no_picture_of_a_camera_whose_clock_is_fast`
