# A front without a tiler went on recording an ended call

**Found by.** An independent test of the connectors and cameras (lens-5). No release had it.

**How it showed.** A stream lost its only tiler, and its call was ended at 20 s. The export had all 85 s.

**Cause.** For a call that the API has not made, only a relay's refusal of the live take cut the camera off, and there was no live take.

**Fix.** A front that seeks another tiler cuts the camera off once its copy of the calls has the end.

**Test.** `an_end_cuts_off_a_camera_that_has_no_tiler`.
