# A stream went on across an end

**Found by.** An independent test of the connectors (feed-2 and feed-14).

**How it showed.** A call with a key from `panorelay token` was ended and opened, and its camera came back. Both visits were one recording, so deleting the first erased the second.
A camera that kept being refused lost the first second of its next visit, if its last recording was deleted meanwhile.

**Cause.** An ingest gave a connection the last stream's name unless the API's record of the call had changed, and such a call has none. It named connections before it judged them, so refused ones kept an old name alive.

**Fix.** A stream has the term in which it was accepted, which the ingest now knows for every call, and no connection of another term goes on with it. An ingest without a catalog ends the stream when relays refuse its take as ended. A refused connection keeps no stream going.

**Test.** `a_stream_goes_on_only_within_its_term_and_not_through_refused_connections`, and `an_ended_call_records_nothing_more_and_its_next_visit_is_another_recording`.
