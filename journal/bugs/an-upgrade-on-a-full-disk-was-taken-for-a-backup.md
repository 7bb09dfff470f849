# An upgrade on a full disk was taken for a backup

Reports: none; found by a developer while reviewing [the fix for snapshots](a-snapshot-passed-for-the-relays-own-disk.md).

A relay's first start after the upgrade makes the file `origin`. A full disk let it make the file and not write it, and an empty `origin` says that the directory is a copy.
So after its next start the relay vouched for no open take's end. If that befell both homes, a take that a crash had cut off was read only with `--partial`.

Now a new `origin` that could not be written is removed. The relay tries again before it changes a log, at most once a second, since this release's logs without the file show a copy too.

**Cost:** none.

Test: `an_upgrade_on_a_full_disk_makes_no_copy_of_the_directory`.
