# A backlog lost sound that began within it

**Found by.** an independent test of the clients and connectors (clients-29).

**How it showed.** After a crash or an end, an export lacked all sound from where a muted microphone came back.

**Cause.** A backlog stays in one take, which has no encoder of sound if it began without any.

**Fix.** Such sound is saved as late sound is, which an export puts in its place. Still open: a crash's backlog begins with its first picture, so it loses any sound before that. Beginning with the sound, as a file does, would show that picture seconds early.

**Test.** `sound_that_begins_within_a_backlog_is_recorded`, `known_issue_a_backlog_loses_the_sound_before_its_first_picture`.
