# A recording expired by its camera's date

Reports: recording-3, archive-5, archive-18.

**How it showed.** `expire --keep 30days` erased a recording one second old, from a camera whose date was behind. With right clocks, a
recording expired early by all the time that its camera had stalled or been away.

**Cause.** A take's end was its number, which is the camera's date, plus its frames. A visit took the end of its last take by number.

**Fix.** Both homes stamp the manifest with their own calendars while the camera is there, and the latest stamp stands, so a clock that
is behind does no harm. The present is the second latest of the relays' calendars, or the command's if that is earlier, so neither does one that
is ahead. A visit expires when every take is over, by the latest stamp.

A take from before is stamped when a relay first finds it, on its disk or in the archive.

**Cost.** Errors are late ones. Old recordings are kept for the whole time again from the upgrade, and one that a relay stamped
with a date in the future is kept until then.

**Tests.** `ages::` in the recorder's tests, and `takes::` in the command's, with recordings that caaae12 made.
