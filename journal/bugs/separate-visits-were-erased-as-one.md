# Separate visits were erased as one

**Found by.** Independent tests of plain use, the API and the recording core (user-1, api-1, saved-9).

**How it showed.** Two visits that were 330 s apart were listed as one, and deleting the first erased both. A spool that was saved late joined visits that were weeks apart, which then never expired.

**Cause.** Each listing grouped takes anew, and counted the pause from when a camera had last been heard.

**Fix.** The catalog [stores each take's visit](../visits.md), and counts the pause from the last frame's capture.

**Test.** `the_pause_runs_from_the_last_frame_and_not_from_when_the_camera_was_last_heard`, `weeks_of_visits_are_listed_kept_and_erased_as_a_plain_model_says`.
