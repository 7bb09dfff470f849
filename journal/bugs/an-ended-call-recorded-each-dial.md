# An ended call recorded each dial

**Found by.** An independent test of the connectors (feed-4).

**How it showed.** After a confirmed end, each dial of the camera and each start of `publish --record` added half a second to the ended recording.

**Cause.** A take that relays refuse as ended is still saved, since it may have been filmed before the end. Nothing told the two apart. An ingest refused a camera only if the API had made its call.

**Fix.** The refusal says how long the call has been ended, and the camera knows how long ago its stream was accepted. A stream that is younger than the end is erased with its log, at its front too. An ingest with a catalog refuses the camera of any ended call.
The catalog could have refused such a take by its date. That was not built, because a backlog that is encoded late would pass for one, and be lost.

**What is left.** A camera of an earlier release still saves its half second. So does a stream that has connected twice or changed its tiler before any relay has answered it, or that no relay has answered [for some seconds](a-sleep-erased-a-spooled-visit.md).

**Test.** `an_ended_call_records_nothing_more_and_its_next_visit_is_another_recording`.
