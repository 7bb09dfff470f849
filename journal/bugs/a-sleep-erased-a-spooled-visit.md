# A sleep erased a spooled visit

**Found by.** An independent test of the fixes to deletions and ends (erase-1 and erase-4). No release had it.

**How it showed.** `publish --record` filmed a visit without an uplink, the call was ended, and the laptop slept. When it woke, it erased the whole visit from its spool and exited with 0.
So did a camera whose uplink returned to a relay that had been cut off while the call was opened again.

**Cause.** [A stream that is younger than its call's end is erased](an-ended-call-recorded-each-dial.md). The relay counted the time since the end, and the camera its stream's age, by a clock that stands still in a suspension. And one relay's word was enough, however much it erased.

**Fix.** The age includes the machine's suspensions. A paused virtual machine may leave no such trace, so a stream is also kept if it is ten seconds old or has over three seconds of frames.
So a camera that starts after an end, and reaches no relay for that long, saves what it has filmed.

**What is left.** A virtual machine whose clocks all stop within the first three seconds of a take that no relay has seen, until after an end, loses those seconds. A camera that [a stale relay](a-stale-relay-erased-the-start-of-a-visit.md) refused within them did too.
The limits cannot be lifted, since a camera whose clocks have stood still looks just like one that has started after the end.

**Test.** `an_end_erases_only_a_short_stream_that_is_surely_younger`.
