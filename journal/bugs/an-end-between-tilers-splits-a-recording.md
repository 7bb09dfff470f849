# An end between two tilers splits a recording

**Found by.** An independent test of the clients (clients-38).

**How it showed.** One unbroken stream was listed as two recordings.

**Cause.** The next tiler's take does not name the last one's, and nothing joins by its time across an end.

**Fix.** The front names the stream in [its log](../one-log.md), and all takes of a stream are one recording.

**Test.** `an_end_between_two_tilers_does_not_split_the_recording`.
