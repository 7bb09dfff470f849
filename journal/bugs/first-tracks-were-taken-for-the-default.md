# A file's first tracks were taken for its default ones

An independent test of known suspicions found it (known-52). A grey preview and silence were recorded.

**Cause.** ffmpeg was told to decode the first of each kind.

**Fix.** If its log marks others as the default, the input is opened again with those. ffmpeg's own choice would not do, since that weighs a picture's size too.

**Test.** `a_files_default_tracks_are_played`
