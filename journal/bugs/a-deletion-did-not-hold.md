# A deletion did not hold

**Found by.** Independent tests of the API, cameras, histories and operations (api-4, api-8, camera-7, history-9, operator-16).

**How it showed.** A relay died in a deletion, and five takes of six stayed under a new id. A crashed ingest's backlog came back as a new recording. An older copy of the archive brought a take back.

**Cause.** Takes were deleted one by one, a backlog is a new take, and the catalog dropped a tombstone once one archive had it.

**Fix.** One tombstone covers its visit and all that continues it. The catalog keeps every tombstone. A `DELETE` that is sent again finishes the erasing, or fails, before it answers 404.

**Test.** `the_rest_of_a_take_goes_with_its_deleted_visit_and_outlasts_an_expiry`, `weeks_of_visits_are_listed_kept_and_erased_as_a_plain_model_says`, `an_archived_take_leaves_the_audit_and_the_relays_and_is_still_read_and_deleted`.
