# A replay ended early in silence

**Found by.** An independent test of earlier testers' leads (leads-5).

**How it showed.** The data of `serve` was put back from a copy, and its bucket was down. A replay had one of two takes and called itself complete, while `fetch` failed.

**Cause.** A replay heeded the listing's doubt only if it had found no take at all.

**Fix.** A recording that is over does not start to play while the archive is silent or the catalog is in doubt. A replay that is running goes on, and so does that of a recording which is still growing.
The cost is that an outage of the archive also holds up the replay of a finished recording whose frames are still on disks.

**Test.** `a_recording_is_not_played_as_complete_while_takes_may_be_hidden`.
