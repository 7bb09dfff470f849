# A stopped publish went on recording

An independent test of recent fixes found it (fixes-5). Seven seconds from after Ctrl-C were saved.

**Cause.** The stream was read for as long as an earlier take's backlog lasted, and [its log is now kept](a-dropped-input-erased-its-log.md).

**Fix.** A stop ends the reading.

**Test.** `what_comes_after_a_stop_is_not_read`
