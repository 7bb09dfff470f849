# RTMP's aggregate messages were dropped

An independent test of unusual senders found it (reports-10).

**Cause.** Only messages of sound and video were taken.

**Fix.** Their tags are unpacked, and a malformed one closes the connection with that reason.

**Test.** `an_aggregate_message_gives_its_tags_from_its_own_time_on`
