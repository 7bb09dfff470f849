# A made-up take failed its call's reads

Reports: none; found while attacking the fix of access-5.

**How it showed.** A token to publish began a take, sent no frame, and said that it had saved a hundred. `fetch` and `export` of the whole call then failed on those "lost" frames, and so did `serve`'s MP4.
A take that named homes which its camera had never spoken to did the same, since nobody could say where it ends.

**Cause.** Relays believed a camera about what it had saved. They could not simply stop: a true camera that comes to new homes, after its old ones have lost their disks, says just what a liar does, and its word is then all that shows the loss.

**Fixed in part.** A home that is not in the camera's pair puts itself in its place, and a reader does not wait for one that is no member and never held a frame.

**Broken frames are fixed.** A camera could also really send a frame without its chain, and call it saved. A reader cannot tell that from a lost chain, but a home can: a true camera counts a frame only once
both homes have reported it with its chains. So a home follows the chains of what it writes, and leaves out of the camera's manifest each frame that is claimed during its time as a home and that it has not had whole.
Such frames, and any that were never sent at all, read as never saved, which is certain and no guess. Wherever the home could have missed something it believes the camera as before.
That costs a few lookups for each unit that is written and a hash for each `save`, and nothing on the wire.

**Tried.** A home gives the camera a *receipt*: the frames that it knows to have been synced, sealed with the cluster's key. The camera shows its latest to each home that it dials. Saved frames that no relay has
synced, and no receipt covers, are `unproven` in the manifest. Reads called those never saved, and succeeded. That was [a wrong answer for true cameras without receipts](bug-lost-frames-without-a-receipt-were-called-never-saved.md),
so it was undone. Receipts, about 45 bytes in each status to a camera, now only let the error say whose word it is.

**What is left, and why.** A camera can still *come* to a relay with claims: in its first `save` there, or by saying that it has had other homes meanwhile. Take two histories. In one, a liar does that in a cluster that has never lost a disk.
In the other, a true camera without a receipt saved those frames, every relay that had heard of them then lost its disk, and the camera came back. It has no receipt if it or its homes were of an earlier release, or if the key has been removed.
The bytes that arrive are the same. So are the relays, since a first disk and a replaced one are both just empty, and the take's date is the camera's to choose. The second read must fail, so the first does.
That failure is loud, names the take, needs a token to publish in that very call, and leaves the other takes to `--take` and `--partial`.

Three ways out were weighed, and each gives some true camera's loss in silence:

- Asking the homes whether they ever had the take, [as for an empty one](bug-an-empty-take-passed-for-two-lost-disks.md). That works only where a witness is left to remind them.
- Doubting such claims once all disks are older than some limit. A camera can be away for longer, and a young cluster would stay open to the liar.
- Refusing cameras without receipts. Their word is then never heard, and it is all that shows the loss.

**Tests.** `claims::` in the recorder's tests, above all `a_camera_that_really_saves_broken_frames_fails_no_read_of_its_call` and `a_home_believes_only_the_frames_that_it_was_sent_with_their_chains`.
`known_issue_a_camera_can_fail_reads_of_its_whole_call_with_a_take_of_its_own` shows what is left, and `frames_are_lost_aloud_when_their_camera_has_no_receipt_that_can_be_checked` the other history.
