# A slow clock gave a call earlier recordings

**Found by.** An independent test of the core (core-22).

**How it showed.** A call was made through a relay whose clock was two minutes behind. Its `keep_s` erased an earlier recording of that name.

**Cause.** A visit that began after the call's date counted as the call's, whatever its tag said. That is right only if the catalog had lost the call's record.

**Fix.** Such a visit is kept for the longer of the call's time and the cluster's. An imported one still goes by its date.

**Test.** `a_call_that_was_made_by_a_slow_clock_shortens_the_life_of_no_earlier_recording`.
