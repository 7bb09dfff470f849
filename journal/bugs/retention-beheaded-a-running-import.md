# Retention erased the beginning of a running import

**Found by.** An independent test of the operator's tools (keep-2).

**How it showed.** A recording began longer ago than `keep_s`, and ended within it. Retention looked between two of its imported takes, and erased the first. The import succeeded, and the rest was called whole.

**Cause.** An import is as old as the end of what has come so far, and nothing said that more would follow.

**Fix.** An imported take names the next of its recording. Until that has come, its age counts from the import. A grace period for all imports would have been one more timer, and too short for some link.
The command also checks after each take that the earlier ones are still there, and fails if not. That takes a pause longer than `keep_s`, or a deletion.

**Cost.** An import that is given up is kept for `keep_s` from that day.

**Test.** `an_old_import_does_not_expire_while_its_next_take_is_awaited`, `each_imported_take_names_the_next_of_its_recording`.

**What the fix broke.** An import stopped as soon as an earlier take of it was gone, so a recording that rightly expired kept the later ones out (twice-1, never released). It now imports the rest before it fails. The test is `an_import_brings_the_rest_of_its_file_although_an_earlier_recording_goes_meanwhile`.
