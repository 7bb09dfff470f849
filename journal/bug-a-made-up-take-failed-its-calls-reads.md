# A made-up take failed its call's reads

Reports: none; found while attacking the fix of access-5.

**How it showed.** A token to publish began a take, sent no frame, and said that it had saved a hundred. `fetch` and `export` of the whole call then failed on those "lost" frames, and so did `serve`'s MP4.
A take that named homes which its camera had never spoken to did the same, since nobody could say where it ends.

**Cause.** Relays believed a camera about what it had saved. They could not simply stop: a true camera that comes to new homes, after its old ones have lost their disks, says just what a liar does, and its word is then all that shows the loss.

**Fix.** A home gives the camera a *receipt*: the frames that it knows to have been synced, sealed with the cluster's key. The camera shows its latest to each home that it dials. Saved frames that no relay has
synced, and no receipt covers, are `unproven` in the manifest. A read calls them never saved, but only if every relay that could know better has answered. A home that is not in the camera's pair puts itself in its place, and a reader does not wait for one that is no member and never held a frame.

**Cost.** About 45 bytes in each status to a camera. A camera or a home of an earlier release has no receipts, and a receipt dies with its key. If both homes then lose their disks before another relay
has heard of some frames, a read calls those never saved, where it used to fail.

**What is left.** Frames that were really synced, and are broken, still fail a read: `known_issue_a_camera_that_really_saves_broken_frames_fails_reads_of_its_whole_call`. A chain can lead through frames
that were synced and never saved, of which a manifest says nothing, so a reader cannot tell one that was never sent from one that was lost.

**Tests.** `a_camera_cannot_fail_reads_of_its_whole_call_with_a_take_of_its_own`, and `claims::` in the recorder's tests, where
`frames_are_lost_aloud_when_only_the_camera_remembers_that_they_were_saved` needs the receipts.
