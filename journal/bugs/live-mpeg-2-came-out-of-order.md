# Live MPEG-2 came out of order

An independent test of the camera's side found it (camera-18). B-frames were shown in the order of decoding.

**Cause.** `low_delay` stops the decoder from reordering.

**Fix.** Slice threads replace that flag.

**Test.** `live_mpeg_2_with_b_frames_is_played_in_order`
