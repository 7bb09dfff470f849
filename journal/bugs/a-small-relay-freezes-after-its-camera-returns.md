# A small relay freezes a viewer just after its camera returns

**Found by.** The trial of seed 20000088, when seat reports grew by a few bytes.

**How it showed.** After an outage of the camera of 7 s, one viewer showed a picture, and then none for 521 ms.

**Cause.** The base's new chain began with two frames of 6.7 kB. The new ingest had 3 Mbit/s for five viewers and its trunks, which all needed both. That viewer was the first to get one, and the last to get the other. That the order of sending is the cause was inferred from those times.

**Fix.** None. The seed passes again without those bytes, which only hides the freeze. Seed 15000000003 tipped and came back with it: there a viewer of a fixed camera froze for 520 ms, at a failure after a flood of cameras, which is a known issue.

**Test.** `known_issue_viewers_of_a_small_full_relay_freeze_just_after_their_camera_returns` varies the outage's end, and freezes at the tenth of 160 tries.
