# A long group lost its keyframe

An independent test of the camera's side found it (known-29). A crash lost 40 spooled pictures.

**Cause.** A segment was removed while a later one depended on it.

**Fix.** It stays for up to five minutes, and reading begins at a keyframe.

**Test.** `a_backlog_in_a_group_of_pictures_that_fills_several_segments_is_recorded`
