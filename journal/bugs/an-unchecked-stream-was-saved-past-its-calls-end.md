# An unchecked stream was saved past its call's end

**Found by.** An independent test of the ingests' fixes (tear-1). The fix for [a later close](a-close-keeps-an-unchecked-stream-waiting.md) caused it.

**How it showed.** A new ingest reached neither the catalog nor a relay. Its camera's call was ended at 11 s, and all 50 s were saved.

**Cause.** Only the log's beginning was compared with the call's end.

**Fix.** Its last input is compared instead. A stream that went on after the end stays in the spool, as it did before, and the call's `problem` says how to have it recorded or erased. It is not cut at the end, since a log does not keep when each piece arrived.

**Tests.** `an_unchecked_stream_that_went_on_after_its_calls_end_waits_for_the_operator`. What is left is `known_issue_an_end_in_its_middle_keeps_an_unchecked_stream_in_the_spool`.
