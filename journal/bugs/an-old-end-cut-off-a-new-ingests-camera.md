# An old end cut off a new ingest's camera

**Found by.** An independent test of the ingest's fixes (fixes-55).

**How it showed.** A camera dialled a new ingest that had yet to read the calls. It was cut off at the first read, since its call had once been ended.

**Cause.** The call's ends were compared with those of an empty record.

**Fix.** In the first copy of the calls, only an end since the ingest's start counts.

**Test.** `an_end_from_before_a_new_ingest_started_cuts_off_no_camera`.
