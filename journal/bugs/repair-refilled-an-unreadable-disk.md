# Repair refilled a disk that could not be read, and a vanished one counted again

**Found by.** An independent test of the recording core (core-6 and core-7), against the fix for dead disks.

**How it showed.** A disk failed reads and took writes. Its files grew 45-fold in 40 s, a sound relay got nothing, and `status` said safe. When the logs of a disk vanished instead, their frames went on counting as copies.

**Cause.** The probe suspended the frames of a dead disk, but the relay still accepted frames, so repair chose it again. The probe also took a damaged frame as proof that the disk lives. The first fault had already failed the test of dead disks, which was wrongly changed to refuse writes too.

**Fix.** A relay refuses frames while its sample fails with errors. Damage starts a probe, and only a sound frame ends a suspension. The sample is taken from the suspended frames alone, since a new frame says nothing of old ones.

**Test.** `repair_passes_over_a_disk_that_takes_writes_and_fails_reads`, `one_damaged_frame_shows_that_a_disk_has_lost_them_all`, and `copies_that_cannot_be_read_do_not_count_until_they_can` in its first form.
