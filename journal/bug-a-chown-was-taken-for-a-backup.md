# A `chown` was taken for a backup

Reports: none; caused by [the notice of backups](bug-a-backup-passed-for-the-relays-own-disk.md).

Some containers set the owner or mode of a volume's files at each start. After that on both its homes, a take that a crash had cut off was read only with `--partial`, for good.

A backup that `cp -a` writes over the files was known by their time of last change, and a `chown` leaves just the same.

A birth time differs. While it writes, the relay replaces an empty file, `seal`, once a second, and once more when it comes to rest. `cp -a` then puts an `origin` beside it that is older than its birth, and a `chown` does not.
The seal's modification time stands for the size of the logs, which shows a slow backup that has the last `origin` and earlier logs. Only a directory that has passed both checks is excused its time of last change.

**Cost:** one file made each second, and one more change of a time at each sync. Neither is synced. A backup that runs meanwhile can find that the seal has just vanished, and is good without it.
A file system without birth times still takes a `chown` for a backup, and so does a relay whose folder was copied: the one is just what a backup of it would be, and reads fail aloud.
A backup from the last second before a crash that is written over the same files now shows only [as a snapshot does](bug-a-snapshot-passed-for-the-relays-own-disk.md).

Tests: `a_directory_whose_permissions_were_set_again_is_not_taken_for_a_backup`, `a_backup_that_is_written_over_the_files_is_told_from_a_chmod_on_a_host_that_has_forgotten_them`.
