# A relay that was cut off fed a removed viewer

Reports: none; found while trying to break the fix of access-4.

**How it showed.** A ticket that a removed viewer had kept got the last frames from before the cut, however long ago that was. Where the cut ran between the homes, it got the live call for as long as that lasted.

**Cause.** A shard that gained its first viewer took all that the router handed it for new. And decisions went only from relay to relay.

**Fix.** The router says when its newest base came, and a shard sends nothing if that is over 600 ms ago, as it does for viewers that it already had.
A home that does not hear the other has the camera show that one its tickets, which hold the decisions. So they cross such a cut in about a second.

**Cost.** A viewer who changes relay over 600 ms after a take's end is not sent its last picture. While its homes are apart, a camera makes a handshake or two for each second with a decision.

**Where both homes are beyond the cut** the camera cannot help. See [the guide's part](a-guide-was-not-told-that-a-cut-held-up-its-decision.md).

**What cannot be fixed.** The guide itself may reach neither home. Then no packet passes from anyone who knows of the removal to anyone who has frames. To the homes that is the same as a guide whose phone has
lost its signal as its relay died, and then every viewer must be fed. Stopping the call whenever its guide is not heard would break promise 1 for all, many times in a walk. So the removal holds there when the cut ends,
and the guide is told so meanwhile. Whoever carries the camera can stop it.

**Tests.** In `relay/tests/cluster/`: `a_relay_that_is_cut_off_gives_a_removed_viewer_none_of_the_frames_that_it_had`, `the_camera_carries_a_removal_across_a_cut_between_its_homes`, and for what is left
`known_issue_a_removed_viewer_watches_for_as_long_as_a_cut_keeps_the_guide_from_both_homes`.
