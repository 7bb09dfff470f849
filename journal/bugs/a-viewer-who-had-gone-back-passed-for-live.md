# A viewer who had gone back passed for live

**Found by** an earlier check of the pages, which left it among the known issues.

**How it showed.** The guide's list showed a viewer who had pressed *Go back* like any other, and *Look here* did not reach that viewer.

**Cause.** Such a viewer keeps its session in the live call, which had no word of the replay. Signals went only to sessions with a live feed.

**Fix.** The session notes that it is playing the recording, and its entry in the list has `back`. It is sent *Look here*, and no voice or pointer. The page says that the guide is showing something, and does not turn, since the spot may show something else at that moment.

**Test.** `a_viewer_who_has_gone_back_is_listed_so_and_hears_only_that_the_guide_shows_something`, and in a browser `the guide sees who has gone back, and that viewer is told of a look here without being turned`.
