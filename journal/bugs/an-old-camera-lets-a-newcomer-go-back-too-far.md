# With a camera of an earlier release, a newcomer can go back too far

**Found by.** Reading the fix of [what a newcomer saw from before its admission](a-newcomer-saw-what-came-before-its-admission.md).

**How it showed.** A viewer who has been let in and goes back is sent whole chains of tiles, which can begin up to 15 s before it was let in.

**Cause.** Its stay begins 16 frames after the base's next keyframe, by when a camera has renewed every tile. One of 979a6056 ignores that request.

**Fix.** None yet, and none was tried. An edge does not have all tiles, so it cannot see whether they were renewed, and a camera does not say that it obeys. Waiting 15 s with every camera would keep all newcomers from going back to what they have seen. Upgrading the camera ends the fault.

**Test.** `known_issue_a_camera_that_renews_no_chains_lets_a_newcomer_go_back_too_far`.
