# An SRT stream that sent its parameter sets once could not move

**Found by.** a review of the cameras (K31).

**How it showed.** A drain waited for the stream's end, and a tiler's death began it again or cut the camera off.

**Cause.** A picture in MPEG-TS counted as a place to cut only if it had a sequence header.

**Fix.** The front keeps the latest parameter sets. It cuts at any intra picture or recovery point, and gives the next tiler those sets first, with that picture's timestamps.

**Test.** `mpeg_ts_can_be_cut_although_it_sends_its_parameter_sets_only_once`, `a_drain_moves_a_gradual_refresh_that_never_repeats_its_parameter_sets`. Only H.264 was tried.
