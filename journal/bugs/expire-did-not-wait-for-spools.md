# `expire` did not wait for spools

**Found by.** A review of the stored visits.

**How it showed.** `recording expire` erased the start of a visit whose rest was in a crashed ingest's spool, where `keep_s` waited.

**Cause.** Both used one judge, but only retention told it of spools and cameras. It read the store and asked the ingests, and the command can do neither.

**Fix.** A listing of one call can carry what ingests have said of it in the catalog, and both list a call that way just before they erase any of it. `serve` now reports its spool too. An ingest renews a date for each camera that it has. The claim in `cameras/` would not do, since that of a dead ingest stays for ever.

**Test.** `an_expiry_learns_from_the_catalog_of_a_spool_or_a_camera_until_that_has_long_been_silent`, and `a_recording_has_not_ended_while_a_crashed_ingest_has_some_of_it_in_its_spool` on real processes.

**Cost.** One write for each camera every 30 s, and one more listing for each call that has an old visit.
