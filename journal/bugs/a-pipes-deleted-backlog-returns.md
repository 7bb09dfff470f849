# A pipe's deleted backlog returns

**Found by.** An independent test of the fixes of deletion (fixes-81).

**How it showed.** A live pipe began with 12 s at once, and its recording was deleted during a later backlog. About 12 s from before the deletion were in the next recording.

**Cause.** Probably that `Books::due_by` counts from the first arrival. That is not all, since one stall with no backlog at the start brought back 6 s too.

**Fix.** A stream is deleted whole, and [its log](../one-log.md) is erased, so no time is compared any longer.
