# A relay closed a folder that all users share

Reports: none; found while trying to break the fix that keeps recordings private.

**How it showed.** On reading the code: a relay run as root with `--recordings /tmp` would set `/tmp` to 0700, and so break every other user's programs.

**Cause.** The recordings' folder was closed to others whatever it was.

**Fix.** A folder with the sticky bit is left as it is, with a warning. What the relay creates in it is still private, by its umask. Files that an earlier release left there stay readable.

**Test.** `a_folder_is_closed_to_others_unless_it_is_there_for_all` in `storage/src/private.rs`.
