# A running visit was called unrecorded

**Found by** the author of the fixes to bills, who left it as an expected failure.

**How it showed.** A call's first camera did not record, and a later one did. The visit said `record: false` until its run ended, and for good if the homes reported that take only after the end.

**Cause.** Visits are made of events, and only `call.started` and `call.ended` said whether a run records.

**Fix.** The ledger makes an event when a run first records after its start, also for a run that has ended. It is kept for visits alone, so back ends see no new type. It has a class of its own in a call's index, since a list of visits would otherwise have to read every minute.

**Test.** `a_running_visit_is_recorded_as_soon_as_a_later_camera_records` and `a_visit_is_recorded_if_its_homes_report_a_recording_only_after_the_next_visit_has_begun`.
