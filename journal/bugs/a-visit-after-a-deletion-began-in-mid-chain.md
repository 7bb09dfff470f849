# A visit after a deletion began in mid-chain

**Found by.** An independent test of the stored visits (fixes-13).

**How it showed.** A trial shot was deleted while the ingest had its take open. Of the 120 frames that followed, 47 could be read, but listings and `recording.finished` counted all 120.

**Cause.** The camera went on under a new key, and its frames were predicted from erased keyframes until each track had its next one. It rightly did not call those frames saved, as was first thought. But the homes wrote them, and a listing counts what is held.

**Fix.** The publisher has its encoder restart every chain in one frame. Renewing them in turn, as for a viewer who is let in, would lose 16 frames or more. The uploader tells recorders nothing until it has a frame to save. A listing leaves out what is held before the first saved frame of a take that lacks its start, for encoders that do renew in turn.

**Test.** `a_visit_after_a_deletion_lists_no_frame_whose_chain_was_erased` and `every_track_has_a_keyframe_in_the_one_frame_at_which_chains_restart`.

**Cost.** A deletion of a live take causes one burst of keyframes, as a take's start does.

**The last frame.** A retake of 120 frames at first had 119, since the publisher asked for news only between frames, and the encoder was already waiting for the next picture. The encoder now asks once it has that picture. All that it had begun before the camera heard of the deletion belongs to the deleted visit, and is named.
A camera's next take also no longer continues one that was deleted, which would have deleted it too.
