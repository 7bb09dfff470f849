# A frame that carries ancestors was sent for ever

**Found by.** A survey of cameras on uplinks that lose 5%, in which one run of 200 saved nothing for 13 s.

**How it showed.** The uplink had room and the backlog kept flowing, but neither home ever got one old frame. No frame that depends on it was saved either.

**Cause.** The first frames after a change of level carry their tiles' ancestors, and the camera sent all ancestors before any of the frame's own units. A home tells of a track only when it has both.
If the ancestors took longer than the timeout for sending again, the first were due again before the frame's own units had had their turn.

**Fix.** The camera sends one whole track at a time.

**Test.** `a_frame_that_carries_ancestors_is_sent_again_one_whole_track_at_a_time`, in `crates/client/src/camera/uploader/storage.rs`.
