# With a camera of an earlier release, a newcomer can go back too far

**Found by.** Reading the fix of [what a newcomer saw from before its admission](a-newcomer-saw-what-came-before-its-admission.md).

**How it showed.** A viewer who has been let in and goes back is sent whole chains of tiles, which can begin up to 15 s before it was let in.

**Cause.** Its stay begins 16 frames after the base's next keyframe, by when a camera has renewed every tile. One of 979a6056 ignores that request.

**Fix.** The protocol's version was 4 both before and after cameras learnt to renew their chains, so a relay could not tell them apart. It is now 5, and older cameras are refused. An edge does not have all tiles, so it cannot see whether they were renewed. Waiting 15 s with every camera would have kept all newcomers from going back to what they have seen.

**Test.** `a_camera_that_may_renew_no_chains_is_refused`.
