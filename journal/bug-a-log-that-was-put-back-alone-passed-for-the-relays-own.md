# A log that was put back alone passed for the relay's own

Reports: none; found while trying to break the notice of backups.

An operator who put back only the logs, and not `origin`, was not noticed. With that done on both homes of an open take, `fetch` exited 0 with the frames of the backup alone.

The relay now touches `origin` before it changes any log, and syncs that every 10 s. A log whose time of last change is over a minute later was therefore changed by someone else, and the directory counts as a copy.
One that is put back sooner shows in [the seal](bug-a-chown-was-taken-for-a-backup.md), which has the size of all logs as of the last sync. That passes only if the logs are together no smaller, as when files that the relay had removed
come back with it (`known_issue_a_log_that_is_put_back_at_once_passes_beside_one_that_the_relay_had_removed`). A size for each log would show that, and has not been tried.
A directory that an earlier release has written to since counts as a copy too.

The cost is that a log which someone has cut short makes a copy of its directory too.

Tests: `a_log_that_is_put_back_alone_shows`, `a_log_that_is_put_back_alone_shows_at_once_unlike_one_that_the_relay_has_shortened`.
