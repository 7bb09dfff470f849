# Other users of the machine could read recordings

Reports: none with a number; the end of the report on access.

**How it showed.** Recordings had mode 644, in a folder that was private only if `serve` had made it.

**Cause.** Files took the process's umask.

**Fix.** Relays and `serve` set a umask of 077, and close their recordings' folders, and `serve`'s own archive, to others.
The cost: relays that share an archive folder must run as one user.

**Test.** `recordings_are_private_in_a_folder_that_someone_else_made`, in `crates/cli/tests/cluster/serve/links.rs`.
