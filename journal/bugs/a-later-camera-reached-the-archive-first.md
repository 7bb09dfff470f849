# A later camera reached the archive first

Reports: none; found while reviewing the fix of archive-4.

**How it showed.** Another camera saved a few frames under a take's number to relays that never knew the take, and ended at once. They uploaded them before
the witnesses had answered. The archive accepts no second claim, so the true take could never be archived, and a read of the archive alone gave the forger's.

**Cause.** An upload waited for nothing but the absence of a known rival.

**Fix.** Waiting for the witnesses was not enough: a forger that was cut off from all of them still got there first. Now only a take with a [proof](slow-clocks-gave-a-take-to-another-camera.md) that it was first goes under its number alone.
Any other goes under its camera's name, in `apart/CALL/TAKE/CAMERA/`, where it is in nobody's way. Listings have both, a read names the place, and a deletion erases them all. A relay no longer serves a read of one place with a frame that it was reading from another.

Holding such takes back until they had a proof lost: with two members down for a day, nothing new would have been archived.

**Cost.** A take's first upload may wait 3 s. A listing makes one more request, and several for each take that is kept apart. Earlier releases do not see those takes in the archive. Until [its proof gets there](a-take-that-was-set-apart-was-never-proven.md),
a read of the archive alone needs `--camera`, since its rival may never have been uploaded.

**Tests.** `another_camera_does_not_get_into_the_archive_first_while_the_witnesses_are_slow`, `a_later_camera_that_is_cut_off_from_the_witnesses_does_not_get_the_numbers_place_in_the_archive`, `rivals::` in the recorder's tests,
`a_read_of_one_place_is_not_answered_with_a_frame_from_another`,
and on the store `takes_of_one_number_are_all_kept_and_read_apart_until_the_number_is_deleted`.
