# An older RTMP sender was cut off after 4 h 39 min

An independent test of unusual senders found it (reports-11). No reason was given.

**Cause.** The chunk decoder expects an extended timestamp in each chunk of a message, and a session's error was logged only for debugging.

**Fix.** The timestamp is put in where it is missing, and such errors become the call's `problem`.

**Test.** `later_chunks_may_repeat_an_extended_timestamp_or_not`
