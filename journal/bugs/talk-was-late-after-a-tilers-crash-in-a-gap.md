# Talk was late after a tiler's crash in a camera's gap

**Found by.** An independent test of the fixes to talk (voices-1). No release had it.

**How it showed.** A camera dropped 10 s of frames, or paused its clock, and its tiler crashed meanwhile. All later talk was 10 s after its pictures.

**Cause.** The front tells a new tiler [where talk goes on](../talk-at-the-front.md), as if the camera's clock had run and its pictures were yet to come. That made a lag for which no frame made up, and it stayed even if nobody had spoken.

**Fix.** A lag becomes a pause in the picture as far as a jump of the timestamps explains it, or if the stream arrives no earlier after 3 s. Silence counts from the last voice, and not from the takeover.

**What is left.** After a paused clock the still comes up to 5 s too late, so the talk of those seconds is beside the wrong pictures.

**Test.** `the_picture_stands_for_that_talk_if_the_camera_has_filmed_nothing_meanwhile` and `talk_returns_to_its_pictures_if_the_cameras_clock_stood_still_while_its_stream_moved`.
