# A `chown` was taken for a backup

Reports: none; caused by [the notice of backups](a-backup-passed-for-the-relays-own-disk.md).

Some containers set the owner or mode of a volume's files at each start. After that on both its homes, a take that a crash had cut off was read only with `--partial`, for good.

A backup that `cp -a` writes over the files was known by their time of last change, and a `chown` leaves just the same.

A birth time differs. At each sync the relay replaces an empty file, `seal`. `cp -a` then puts an `origin` beside it that is older than its birth, and a `chown` does not.
The seal's modification time stands for the size of the logs, which shows a slow backup that has the last `origin` and earlier logs. Only a directory that has passed both checks is excused its time of last change.

**Cost:** one file made at each sync, and not itself synced: on ext4 that makes a write and sync of 100 kB take 0.54 ms in place of 0.44. A backup that runs meanwhile can find that the seal has just vanished (none of 2,000 did), and is good without it.
A file system without birth times still takes a `chown` for a backup, and so does a relay whose folder was copied: the one is just what a backup of it would be, and reads fail aloud
(`known_issue_a_directory_that_was_copied_whole_is_taken_for_a_backup`).
No fix is possible for that. A folder that was copied after a crash, and a backup of that moment which is put back after more was saved, are the same files with new inodes. Without birth times, so are a `chown` and a `cp -a` over the files.
The backup's read must fail. Stamps can catch a backup out, but never show that there was none.
At first the seal was made only once a second. A backup from the last second before a crash then passed after a boot, and ended its take early in silence, though the time of last change had shown it before.

Tests: `a_directory_whose_permissions_were_set_again_is_not_taken_for_a_backup`, `a_backup_that_is_written_over_the_files_is_told_from_a_chmod_on_a_host_that_has_forgotten_them`.
