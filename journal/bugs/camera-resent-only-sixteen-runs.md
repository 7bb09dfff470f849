# A camera sent again only the frames of its last sixteen levels

**Found by.** An independent test of the recording core (saved-13).

**How it showed.** After 30 changes of level both relays came back empty. About 1,000 saved frames stayed lost, although the camera had them.

**Cause.** Only frames whose levels have been told are sent, and only the last 16 runs were told.

**Fix.** The levels that are told begin at the oldest frame that a home wants.

**Test.** `the_levels_of_wanted_frames_are_told_however_old_they_are`.
