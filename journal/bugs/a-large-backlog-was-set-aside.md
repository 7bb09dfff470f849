# A backlog that filled the spool was set aside

An independent test of the camera's side found it (camera-20). One spool's worth was recorded, and the rest never.

**Cause.** A full spool counted as a fault of the log.

**Fix.** The take ends before the frame that would not fit. Another goes on from there once relays have made room.

**Test.** `a_backlog_whose_frames_do_not_fit_the_spool_is_recorded_in_parts`
