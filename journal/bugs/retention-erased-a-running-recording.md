# Retention erased a running recording

**Found by.** Independent tests of the API, of histories and of the recording core (api-7, history-1, saved-4).

**How it showed.** An ingest was cut off for longer than `keep_s`. Its recording was erased, its spool was thrown away, and nothing more was recorded. `publish` did the same, and exited with 0.

**Cause.** Retention took a presumed end for the end, and a camera gave up for good at any tombstone.

**Fix.** Retention asks the one function that knows of cameras and spools. An expiry covers only the frames that it has listed, and a camera that returns saves the rest as a new visit. After a deletion, a camera that is filming names what it drops, and goes on in a new visit.

**Test.** `nothing_expires_while_an_ingest_has_its_camera_or_its_spool`, `a_camera_that_returns_after_its_take_has_expired_saves_the_rest_as_a_new_visit`, `an_expiry_erases_no_frame_that_was_saved_after_its_listing`, `a_camera_that_films_on_after_a_deletion_begins_a_new_visit_without_the_deleted_frames`.
