# The sound before a file's first picture was dropped

**Found by.** An independent test of the clients (clients-37).

**How it showed.** A file of FLV or MPEG-TS had 4 s of sound before its first picture. The export lacked 3 or 4 s of it, and `publish` said nothing.

**Cause.** The study of a stream forgets what is before its first keyframe. That suits a camera that is joined in mid-stream, but not a file.

**Fix.** A file's sound is kept from its start.

**Test.** `sound_before_a_files_first_picture_is_played`.
