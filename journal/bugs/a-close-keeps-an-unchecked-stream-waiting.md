# A later close kept an unchecked stream in the spool

**Found by.** An independent test of the ingest's fixes (fixes-51).

**How it showed.** A new ingest was cut off for a whole visit, and the call was closed before it read the calls. The stream was not recorded, and the call's `problem` said how to have it recorded.

**Cause.** The check that keeps a replaced key's stream out also asked that the call is open now. Leaving that out would record a camera that had dialled a closed call.

**Fix.** The stream is also recorded if its last input came before the call's end. The first fix went by its beginning, which [saved too much](an-unchecked-stream-was-saved-past-its-calls-end.md). That compares the ingest's clock with the cluster's, and an error either records a little that it need not, or leaves the stream in the spool as before. A deleted call's stream still stays there.

**Test.** `an_unchecked_stream_is_recorded_if_its_call_was_closed_only_after_its_last_input`.
