# A log that was put back alone passed for the relay's own

Reports: none; found while trying to break the notice of backups.

An operator who put back only the logs, and not `origin`, was not noticed. With that done on both homes of an open take, `fetch` exited 0 with the frames of the backup alone.

The relay now touches `origin` before it changes any log, and syncs that every 10 s. A log whose time of last change is over a minute later was therefore changed by someone else, and the directory counts as a copy.
One that is put back sooner shows in [the seal](a-chown-was-taken-for-a-backup.md), which has the size of all logs as of the last sync. That passed if the logs were together no smaller, as when files that the relay had removed or trimmed
came back with it. So files that were born after the seal no longer count towards it, and the file `sizes` has how much each of the last 4,096 logs has synced, by its inode and birth time. The relay never takes synced bytes off a file,
so that table needs no sync: a power cut can leave it only too low, or about files that are gone.
A directory that an earlier release has written to since counts as a copy too.

The cost is that a log which someone has cut short makes a copy of its directory too, and two more system calls for each log in each sync.

Tests: `a_log_that_is_put_back_alone_shows`, `a_log_that_is_put_back_alone_shows_at_once_unlike_one_that_the_relay_has_shortened`,
`a_log_that_is_put_back_at_once_shows_beside_one_that_the_relay_had_removed`, `a_log_that_is_put_back_at_once_shows_beside_one_that_has_grown_unlike_one_that_was_cut_at_a_load`.
