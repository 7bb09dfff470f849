# An empty home called frames lost

Reports: none; found by random trials in which one disk is emptied.

One home came back with an empty disk while the other was down. A read said that the saved frames "are lost", though the other home had them all.

The first had the manifest from the camera, which names no holders. So no holder seemed to be silent.

The camera's latest pair now counts with the holders, and no frame is called lost while relays that were not heard may hide takes.

Test: `an_empty_disk_that_has_heard_only_the_camera_does_not_call_the_other_homes_frames_lost`.
