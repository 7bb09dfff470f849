# Deleted pictures came back from other copies of their stream

**Found by.** Independent tests of earlier fixes (fixes-41, fixes-15).

**How it showed.** After a deletion, a new recording had 20 s that had waited in a second connection, or the backlog's last picture. After a tiler's death it had all since the last keyframe, and after a crash it stood on the last deleted picture.

**Cause.** Only the encoder of one take knew what a deletion covered, for one stream, and in memory.

**Fix.** [A deletion is now a range of each stream's times](../deletions-in-the-stream.md), which the stream's takes, its log and its front share.

**Test.** `so_does_what_later_connections_had_brought`, `a_new_tiler_does_not_record_the_deleted_pictures_that_it_needs_to_decode`, `a_crash_brings_no_deleted_picture_back_for_voices_or_as_a_backlog`, `a_deletion_is_dated_by_the_last_confirmed_frame_however_late_a_take_hears_of_it`. Still open: `known_issue_a_new_tiler_records_what_was_deleted_while_the_stream_had_none`.
