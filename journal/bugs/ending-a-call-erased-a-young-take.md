# Ending a call erased a young take

An independent test of the camera's side found it (camera-21). 206 frames were erased, with exit status 0.

**Cause.** Any early refusal counted as a mistyped token.

**Fix.** Only that of a first take does, and never the end of a call.

**Test.** `a_refusal_drops_the_frames_only_of_a_first_take_whose_token_is_wrong`
