# A log that was put back alone passed for the relay's own

Reports: none; found while trying to break the notice of backups.

An operator who put back only the logs, and not `origin`, was not noticed. With that done on both homes of an open take, `fetch` exited 0 with the frames of the backup alone.

The relay now touches `origin` before it changes any log, and syncs that every 10 s. A log whose time of last change is over a minute later was therefore changed by someone else, and the directory counts as a copy.
One that is put back within a minute of the relay's last write still passes, as a snapshot does. A directory that an earlier release has written to since counts as a copy too.

Test: `a_log_that_is_put_back_alone_shows`.
