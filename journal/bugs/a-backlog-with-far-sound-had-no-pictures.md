# A backlog whose sound was far from its pictures could not be recorded

**Found by.** an independent test of the clients and connectors (clients-27, clients-28).

**How it showed.** The ingest said that its log had no pictures, and set it aside. The export lacked 9 to 14 s.

**Cause.** A backlog is decoded from a keyframe before it. If sound began or came late before the first picture that was wanted, the decoder was left for another, and its lack of frames was taken for a failure.

**Fix.** The next decoder goes on, and also knows where the backlog ends.

**Test.** `a_backlog_whose_sound_is_seconds_ahead_is_recorded`.
