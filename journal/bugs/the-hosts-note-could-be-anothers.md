# The host's note could be another's

Reports: none; found while trying to break [the notice of snapshots](a-snapshot-passed-for-the-relays-own-disk.md).

- **Another relay's.** The note was named by the directory's path alone. Two containers with one path and one `/dev/shm` wrote the same note, and after a crash each took itself for a snapshot: their take could be read only with `--partial`, for good. The name now has the relay's number too.
- **Another user's.** The folder's owner was checked once, and the note then opened by its path at each sync. If the folder was removed meanwhile, as systemd does at a user's logout, anyone could make it anew with a link in it,
  and have the relay write its note over the start of a log. The relay now keeps the folder open, and follows no link. One that cannot keep a note says so as it starts.
- **The last sync's.** A relay that was killed between stamping its disk and noting that was behind at its next start, as after a boot. The stamp is now announced first. That moment is short: 1,500 stops in mid-take never hit it.

**Cost:** one more read and write of the note at each sync. Notes stay until the next boot, two pages for each directory that a relay has used.

Tests: `relays_that_have_one_path_in_two_containers_do_not_look_like_snapshots_of_each_other`, `no_note_is_kept_where_another_user_could_write`, `a_relay_that_is_killed_as_it_stamps_the_directory_is_not_behind`.
