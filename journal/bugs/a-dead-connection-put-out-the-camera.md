# A dead connection put out the live camera

An independent test of the camera's side found it (camera-9). Ten old pictures became the newest take half a minute later.

**Cause.** A take was numbered when its stream had opened, which a short one does only at its end.

**Fix.** It is numbered by when its connection last brought anything.

**Test.** `a_connection_that_has_died_before_it_went_live_does_not_put_out_a_newer_one`
