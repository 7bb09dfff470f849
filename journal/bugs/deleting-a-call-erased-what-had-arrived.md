# Deleting a call erased what had arrived

**Found by.** An independent test of the connectors and the pool (feed-1).

**How it showed.** A camera sent 30 s at once, and its call was deleted 3 s later. The export lacked 563 of 1,065 pictures, `dropped` was 0, and the recording was `whole`.

**Cause.** The task that lends backlogs discarded the stream's log once the call was deleted, as if its recording had been. That ended every reader of the log, also a lone ingest's decoder.

**Fix.** That discard is gone. To a log, a deleted call has only ended.

**Test.** `deleting_a_call_keeps_all_that_had_arrived`.
