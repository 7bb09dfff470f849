# Refilled homes vouched for a take's end

Reports: none; found while reviewing the fix of archive-11.

**How it showed.** A camera died, and both its homes lost their disks, or were put back from backups. A third relay refilled them. A read then
called the take whole, though its last second, which only the homes had had, was gone. Two minutes later they ended the take there. If they were lost before a
witness knew them for holders, the take read as whole and empty.

**Cause.** A lost disk was known only by a holder that holds nothing, which the first copied frame hid.

**Fix.** A relay notes that it has a take *second-hand* when it learns of it from anyone but the camera, or learns of saved frames beyond all that it knew. The note is on its disk
before any frame is. It is lifted by the camera, or once the relay has all that the other home has, if that one is first-hand. Readers and relays take the end only from a first-hand home.

**Cost.** A few bytes in a relay's manifest. A home must [sync a new take before it tells of it](an-empty-take-passed-for-two-lost-disks.md).
Backups that are no older than any other relay's news of the take cannot be noticed.

**Homes beyond a cut.** A camera may leave a home for another beyond a cut. If both of the new pair then lost their disks, the home that it left still had the take first-hand, and vouched for its end.
Now each disk has a number, which peers keep. A home that sees one of the call's first eight candidates come back with another number notes, on its disk, which of the rest it has yet to hear for each open take.
If one of those has another number too, the two may have been lost together, and the manifest gets a `doubted_end`. Reads then fail until the camera saves more or ends the take. A reader compares the numbers too, for homes that have yet to meet those relays.
No clock is compared. A relay that is added has no earlier number, and a disk that was heard after the first loss would have told of the take.

Making such takes second-hand instead would not do: a home that is refilled before the second relay returns becomes first-hand, and two old homes lift each other's doubt.

That costs the reads that look alike. If two candidates lose their disks together (or are put back from backups, or copied) while a take is open, and its camera never comes back to end it, it needs `--partial` for good, even if neither was its home
(`known_issue_an_abandoned_take_fails_reads_if_two_relays_that_were_not_its_homes_lose_their_disks`).
No fix is possible for that: the relays that are left, and the two new disks, have the same bits as if the camera had saved more to those two beyond a cut. Relays end an abandoned take up to 3 s later.

A relay that is removed never shows a new disk. [That, and other losses that went unseen](a-removed-home-took-a-takes-end-with-it.md), were mended later.

**Tests.** `tails::` and `new_disks::` in the recorder's tests, and `a_take_fails_aloud_if_its_camera_changed_homes_beyond_a_cut_and_both_lose_their_disks`.
