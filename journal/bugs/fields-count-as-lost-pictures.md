# Interlaced fields counted as lost pictures

**Found by.** An independent test of open leads (leads-11).

**How it showed.** `publish` said that 249 of 250 pictures were lost and exited with 1, although the export had them all.

**Cause.** Each field had its own timestamp, and so counted as a picture. A decoder makes one of two.

**Fix.** Both demuxers read the start of each first slice, and join a second field to its first: one with the same `frame_num` and the other parity. In MPEG-TS that fails if a packet ends within those few bytes.

**Test.** `two_fields_are_one_picture_although_each_has_a_timestamp`.
