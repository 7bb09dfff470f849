# A made-up take failed its call's reads

Reports: none; found while attacking the fix of access-5.

**How it showed.** A token to publish began a take, sent no frame, and said that it had saved a hundred. `fetch` and `export` of the whole call then failed on those "lost" frames, and so did `serve`'s MP4.
A take that named homes which its camera had never spoken to did the same, since nobody could say where it ends.

**Cause.** Relays believed a camera about what it had saved. They could not simply stop: a true camera that comes to new homes, after its old ones have lost their disks, says just what a liar does, and its word is then all that shows the loss.

**Fixed in part.** A home that is not in the camera's pair puts itself in its place, and a reader does not wait for one that is no member and never held a frame.

**Tried.** A home gives the camera a *receipt*: the frames that it knows to have been synced, sealed with the cluster's key. The camera shows its latest to each home that it dials. Saved frames that no relay has
synced, and no receipt covers, are `unproven` in the manifest. Reads called those never saved, and succeeded. That was [a wrong answer for true cameras without receipts](lost-frames-without-a-receipt-were-called-never-saved.md),
so it was undone. Receipts, about 45 bytes in each status to a camera, now only let the error say whose word it is.

**Tried next.** A true camera counts a frame only once both homes have reported it with its chains. So a home followed the chains of what it wrote, and left out each frame that was claimed during its time as a home
and that it had not had whole. That too was undone, for two silent wrong answers to cameras of 0.1.0:

- Such a camera [can call frames saved whose chain is broken](frames-were-saved-without-their-chains.md), and tells its user so. The read succeeded, and said that the camera had given them up.
- Homes that went on from snapshots of their memory had forgotten frames that they really had saved. Only a receipt showed that, so without one the read succeeded, 5 s short.

Checking only cameras of this release would be safe and useless: they make no such claims, and a liar would pass for an old one. Nor did the check stop a liar, who could make its claims in its first `save`.

**What is left, and why.** A camera that sends a frame without its chain, and calls it saved, does byte for byte what that camera of 0.1.0 does. Its user was told that those frames were saved, so the read must fail.

A camera can also *come* to a relay with claims: in its first `save` there, or by saying that it has had other homes meanwhile. Take two histories. In one, a liar does that in a cluster that has never lost a disk.
In the other, a true camera without a receipt saved those frames, every relay that had heard of them then lost its disk, and the camera came back. It has no receipt if it or its homes were of an earlier release, or if the key has been removed.
The bytes that arrive are the same. So are the relays, since a first disk and a replaced one are both just empty, and the take's date is the camera's to choose. The second read must fail, so the first does.
That failure is loud, names the take, needs a token to publish in that very call, and leaves the other takes to `--take` and `--partial`.

Three ways out were weighed, and each gives some true camera's loss in silence:

- Asking the homes whether they ever had the take, [as for an empty one](an-empty-take-passed-for-two-lost-disks.md). That was undone too.
- Doubting such claims once all disks are older than some limit. A camera can be away for longer, and a young cluster would stay open to the liar.
- Refusing cameras without receipts. Their word is then never heard, and it is all that shows the loss.

**Tests.** `known_issue_a_camera_can_fail_reads_of_its_whole_call_with_a_take_of_its_own` and `known_issue_a_camera_that_really_saves_broken_frames_fails_reads_of_its_whole_call` show what is left. The true histories
that must stay loud are `frames_are_lost_aloud_when_their_camera_has_no_receipt_that_can_be_checked`, `frames_that_a_camera_called_saved_without_their_chains_are_lost_aloud` and `frames_are_lost_aloud_when_homes_forget_them_without_a_restart`.
