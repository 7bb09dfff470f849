# RTSP with B-frames gave no picture

An independent test of known suspicions found it (known-48).

**Cause.** ffmpeg gives the first picture no timestamp, and its muxer of MPEG-TS then fails.

**Fix.** That picture is given one.

**Test.** `rtsp_with_b_frames_is_played`
