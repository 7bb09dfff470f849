# An unfinished recording was called whole

**Found by.** An independent test of known limits (known-8, known-37).

**How it showed.** The API and `recording.finished` called 4 s of 20 whole, while `publish` had the rest in its spool.

**Cause.** A presumed end counted as an end, and an ingest did not report what it had set aside.

**Fix.** Such a visit is stranded, and not whole, until its camera ends the take. An ingest reports all but what is meant for another cluster.

**Test.** `a_visit_whose_end_is_only_presumed_is_not_whole_until_its_camera_has_ended_it`, `what_is_set_aside_counts_as_unsaved_unless_it_is_another_clusters`.
