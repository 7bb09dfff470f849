# A false frame was fetched beside true copies

Reports: none; left open by the fix of recording-9.

A damaged log from before marks can yield a frame that was part of a payload. `fetch` and `export` read one copy of each frame, and so could return that one while other holders had the true frame.

A relay now lists a take as `is_doubtful` if any of its frames were found after damage with no mark to go by. Every copy of such a take is read and compared, and a difference fails the read. That read is up to three times as long.

If no true copy was within reach, the false frame was read in silence. Now recovery claims a frame after damage only where it cannot lie in a payload:

- If only a head is damaged, the record's own body says where it ends: units by their sizes and checksums, or a manifest by its JSON. A checksum must fit at just one length, in case a size is damaged too. Only that record is lost.
- If more is damaged, as by a lost sector, the walk may be inside a unit. None is longer than 4 MiB, and each starts with its take's number. So after 4 MiB of intact records in which that number stands only at the start of their own units, and no sector is blank,
  the walk is inside none. A mark that is found there, or in another segment, vouches for all records that bear it. Before, the last head's mark was believed, which a payload could supply.

**Cost:** the frames of up to 4 MiB after a lost sector, and one more, are not claimed: half a second at the top level, and all of a small log. Nothing can tell them from a payload, for the two files can be the same, byte for byte. Other holders send them again.
If none can, they are *out of reach* and not *lost*, and the file is kept. Logs that are begun now [do not pay this](a-lost-first-sector-hid-a-log.md).

That argument could still be defeated by a second damage, in a unit's header, that leaves no blank sector and whose very bits a camera has guessed. The file is then, byte for byte, that of an honest camera with one lost sector.
So the frames beyond those 4 MiB are now *unconfirmed*: the relay does not claim them, copy them or archive them, and is sent them again by other holders. It lists them and lets them be read. A reader counts one only if another copy is the same.
Otherwise the read fails and names them, and [`--partial` leaves them out](a-partial-read-gave-a-forged-frame.md).

**Cost:** next to none for a last copy, whose read had failed already for the frames of the lost sector. If two holders have both lost a sector of one 32 MiB file, a read can fail that their intact parts would have made up between them.
The same holds for a log with marks that has lost its first sector, if neither [the directory's secret](a-lost-first-sector-hid-a-log.md) nor another of its files shows the mark, since a forger could show one too.
Up to 32 MiB more are copied again. What is still believed rests on a checksum alone, as every frame does: damage that leaves a checksum true, or the same foreseen damage on two disks, is beyond any log.

Tests: `a_camera_that_foresees_two_damages_to_a_log_without_marks_cannot_forge_a_frame`, `frames_that_their_relay_is_not_sure_of_count_only_if_another_copy_is_the_same`,
`a_fetch_compares_every_copy_of_a_take_whose_log_may_have_a_frame_from_a_payload`, `a_frame_that_may_be_from_a_payload_is_out_of_reach_and_not_lost`, and
`a_damaged_log_without_marks_takes_no_frame_from_a_payload` with those around it in `crates/storage/src/recording/tests/recovery.rs`.
