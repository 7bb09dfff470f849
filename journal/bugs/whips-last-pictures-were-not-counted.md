# A WHIP stream's last pictures were lost without a count

**Found by.** The tests of an earlier fix.

**How it showed.** A last picture that lacked a packet was not recorded, and `dropped` stayed 0.

**Cause.** A loss was counted by the whole picture that followed it.

**Fix.** A session notes the timestamps of packets after its last whole picture, and counts those at its end. A newest one whose last packet never came does not count, since a sender may hang up in the middle of a picture. The count is in `dropped` at the ingest that has the camera, and not in the export's notes. Pictures of which no packet ever came, at the very start or end, cannot be counted: RTP begins at random numbers, and does not say where it ends.

**Test.** `last_pictures_that_lack_a_packet_are_counted` and `a_picture_that_its_sender_hangs_up_in_is_no_loss`.
