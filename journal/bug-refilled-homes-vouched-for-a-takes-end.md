# Refilled homes vouched for a take's end

Reports: none; found while reviewing the fix of archive-11.

**How it showed.** A camera died, and both its homes lost their disks, or were put back from backups. A third relay refilled them. A read then
called the take whole, though its last second, which only the homes had had, was gone. Two minutes later they ended the take there. If they were lost before a
witness knew them for holders, the take read as whole and empty.

**Cause.** A lost disk was known only by a holder that holds nothing, which the first copied frame hid.

**Fix.** A relay notes that it has a take *second-hand* when it learns of it from anyone but the camera, or learns of saved frames beyond all that it knew. The note is on its disk
before any frame is. It is lifted by the camera, or once the relay has all that the other home has, if that one is first-hand. Readers and relays take the end only from a first-hand home.

**Cost.** A few bytes in a relay's manifest. A home must [sync a new take before it tells of it](bug-an-empty-take-passed-for-two-lost-disks.md).
Backups that are no older than any other relay's news of the take cannot be noticed.

**What is left.** A camera may leave a home for another beyond a cut. If both of the new pair then lose their disks, the home that it left still has the take first-hand, and vouches for its end.
No disk that is left differs from what it would be had the camera died at the cut, and that read must survive the loss of one home. Doubting every open take once any two relays have had new disks
would tell them apart, but relays keep no record of when that was, and it is not tried (`known_issue_a_take_ends_early_if_its_camera_changed_homes_beyond_a_cut_and_both_lose_their_disks`).

**Tests.** `tails::` in the recorder's tests.
