# A backlog lost sound that began within it

**Found by.** an independent test of the clients and connectors (clients-29).

**How it showed.** After a crash or an end, an export lacked all sound from where a muted microphone came back.

**Cause.** A backlog stays in one take, which has no encoder of sound if it began without any.

**Fix.** Such sound is saved as late sound is, which an export puts in its place. A crash's backlog also began with its first picture, and so lost any sound before that. Beginning with the sound, as a file does, would have shown that picture seconds early. It now stands on the last picture before the crash, which is decoded anyway, and a log with over 1.5 s of sound alone counts as a backlog.

**Test.** `sound_that_begins_within_a_backlog_is_recorded`, `a_backlog_has_the_sound_before_its_first_picture_even_if_none_comes`.
