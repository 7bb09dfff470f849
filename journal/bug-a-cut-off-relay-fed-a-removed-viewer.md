# A relay that was cut off fed a removed viewer

Reports: none; found while trying to break the fix of access-4.

**How it showed.** A ticket that a removed viewer had kept got the last frames from before the cut, however long ago that was. Where the cut ran between the homes, it got the live call for as long as that lasted.

**Cause.** A shard that gained its first viewer took all that the router handed it for new. And decisions went only from relay to relay.

**Fix.** The router says when its newest base came, and a shard sends nothing if that is over 600 ms ago, as it does for viewers that it already had.
A home that does not hear the other has the camera show that one its tickets, which hold the decisions. So they cross such a cut in about a second.

**Cost.** A viewer who changes relay over 600 ms after a take's end is not sent its last picture. While its homes are apart, a camera makes a handshake or two for each second with a decision.

**What cannot be fixed.** A cut may leave the camera with both homes on one side, and the guide on the other. To the homes that looks like the death of the other relays, in which every viewer
must be fed within 500 ms. So the removal holds there only when the cut ends, or when the guide reaches one of them: its ticket carries the rulings.

**Tests.** In `relay/tests/cluster/`: `a_relay_that_is_cut_off_gives_a_removed_viewer_none_of_the_frames_that_it_had`, `the_camera_carries_a_removal_across_a_cut_between_its_homes`, and for what is left
`known_issue_a_removed_viewer_watches_for_as_long_as_a_cut_keeps_the_guide_from_both_homes`.
