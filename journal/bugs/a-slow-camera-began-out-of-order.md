# A slow camera with B-frames began out of order

**Found by.** An independent test of the clients (clients-36).

**How it showed.** At 2 frames a second the export began with pictures 0, 0, 2, 2, 4, 1, 2, 3 and 4, and with 2 s of silence.

**Cause.** Announced sound was awaited until a picture was dated a second after the keyframe. With B-frames the very next picture is, so a take began without sound, and the next one went back for it.

**Fix.** Sound is also awaited for five pictures, or for 5 s.

**Test.** `a_slow_camera_with_b_frames_is_played_in_order`, which fails without the fix.

**Cost.** A camera of under 4 frames a second that announces sound, and sends none, begins up to 4 s later.
