# Frames that had been archived and dropped filled the disk

**Found by.** An independent test of the recording core (saved-10).

**How it showed.** On disks with room for 45 s of each take, saving stopped for good, although no relay held more than 6 s.

**Cause.** Room comes back by whole files, and a take's last file stayed until it had 32 MiB, which it never reached on a full disk.

**Fix.** A file from which frames have been dropped is not added to, so it goes with its last frame.

**Test.** `a_running_take_whose_frames_are_archived_never_fills_a_small_disk`.

**Cost.** A running take with an archive begins a file every few stretches.
