# WHIP never began a stream whose parameter sets came apart

**Found by.** an independent test of the changes to the input (spools-2). It was a regression, and in no release.

**How it showed.** A sender marked its parameter sets as a picture of their own, and nothing was recorded. Release 0.5 lost only the first group of pictures.

**Cause.** [A first keyframe had to bring its parameter sets](whip-lost-its-first-pictures.md), and all that came before it was dropped.

**Fix.** What comes without a slice before the first keyframe is put in front of that.

**Test.** `parameter_sets_may_come_as_a_picture_of_their_own`.
