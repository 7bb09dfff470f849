# A later close keeps an unchecked stream in the spool

**Found by.** An independent test of the ingest's fixes (fixes-51).

**How it showed.** A new ingest was cut off for a whole visit, and the call was closed before it read the calls. The stream was not recorded, and the call's `problem` said how to have it recorded.

**Cause.** The check that keeps a replaced key's stream out also asks that the call is open now.

**Fix.** None. Leaving that part out would record a camera that dialled a closed call. The check stays, since it loses nothing, and the fault that it mends was worse.

**Test.** `known_issue_a_later_close_keeps_an_unchecked_stream_in_the_spool`.
