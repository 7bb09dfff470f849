# A made-up take failed its call's reads

Reports: none; found while attacking the fix of access-5.

**How it showed.** A token to publish began a take, sent no frame, and said that it had saved a hundred. `fetch` and `export` of the whole call then failed on those "lost" frames, and so did `serve`'s MP4.
A take that named homes which its camera had never spoken to did the same, since nobody could say where it ends.

**Cause.** Relays believed a camera about what it had saved. They could not simply stop: a true camera that comes to new homes, after its old ones have lost their disks, says just what a liar does, and its word is then all that shows the loss.

**Fixed in part.** A home that is not in the camera's pair puts itself in its place, and a reader does not wait for one that is no member and never held a frame.

**Tried.** A home gives the camera a *receipt*: the frames that it knows to have been synced, sealed with the cluster's key. The camera shows its latest to each home that it dials. Saved frames that no relay has
synced, and no receipt covers, are `unproven` in the manifest. Reads called those never saved, and succeeded. That was [a wrong answer for true cameras without receipts](bug-lost-frames-without-a-receipt-were-called-never-saved.md),
so it was undone. Receipts, about 45 bytes in each status to a camera, now only let the error say whose word it is.

**What is left, and why.** A read must fail when saved frames are gone. A camera of an earlier release whose homes have both lost their disks sends, byte for byte, what a liar can send, to relays in the same state. So the liar fails the read too,
unless all such cameras are refused. Even that would gain nothing: a liar can really save a frame without its chain. A chain can lead through frames that were synced and never saved, of which a manifest says nothing,
so a reader cannot tell one that was never sent from one that was lost. Either way the failure is loud, names the take, and leaves the others to `--take` and `--partial`.

**Tests.** `claims::` in the recorder's tests, `known_issue_a_camera_can_fail_reads_of_its_whole_call_with_a_take_of_its_own` and `known_issue_a_camera_that_really_saves_broken_frames_fails_reads_of_its_whole_call`.
