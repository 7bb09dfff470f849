# A second camera made a running take seem over

Reports: none; found while reviewing the fix of archive-7.

**How it showed.** A take that was still being saved was listed as ended, which lets `serve` delete it, when another take of the call had begun just now, or
on a relay whose clock is ahead.

**Cause.** A take counted as left behind if a later one began after its last stamp. Stamps are renewed only every second, and by other clocks.

**Fix.** No take is over for that reason while a relay has its camera.

**Test.** `a_running_take_is_not_over_because_a_second_camera_has_begun_another`.
