# A finished recording waited for archived events

**Found by** a run under faults, once.

**How it showed.** `recording.finished` did not come while the archive was down, although [it should](no-finished-event-while-the-archive-is-down.md).

**Cause.** The keeper reads what has been told of a recording from a minute before its end. If events had moved to the archive since then, that read failed, and nothing was told.

**Fix.** It then reads the catalog's part alone, and tells of the recordings and notes that ended no more than a minute before the last event that moved. At worst one of those is told twice. Older ones wait for the archive, since a rebuild marks them all.

**Test.** `a_new_recording_is_told_although_the_latest_events_are_in_an_archive_that_is_down`.
