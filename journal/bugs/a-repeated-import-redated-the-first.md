# A repeated import redated the first, which then expired

**Found by.** An independent test of the operator's tools (keep-1).

**How it showed.** Release 0.5 imported a recording of ten days ago, and kept it from that day. After the upgrade the same file was imported again, and the next `expire --keep 2days` erased it.

**Cause.** The repeat stated its source's recording and date, and those merged into the take that was there. A take that states them is aged by when it was filmed.

**Fix.** An import states neither for a take that the call has without them, nor for the takes that follow it in that recording.

**Test.** `an_import_keeps_the_day_by_which_an_earlier_one_of_the_same_file_is_dated`.
