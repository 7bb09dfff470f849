# The gaps of a camera without sound were not named

An independent test of the camera's side found it (camera-14).

**Cause.** A gap counted only if it could put sound out of step.

**Fix.** It counts with one track too.

**Test.** `a_gap_is_named_in_a_stream_without_sound`
