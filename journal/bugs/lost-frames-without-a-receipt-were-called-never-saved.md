# Lost frames without a receipt were called never saved

Reports: none; found while attacking [the fix for made-up takes](a-made-up-take-failed-its-calls-reads.md).

**How it showed.** Both homes lost their disks before a third relay had heard of some saved frames, and the camera told its new homes of them. A read then succeeded, and said that those frames were never saved.

**Cause.** A read believed only a camera with a receipt. One of an earlier release has none, nor does a home of one give any, and a receipt dies with its key.

**Fix.** A read believes the camera again, and fails. Believing only those who say that they cannot have a receipt would be the same, since a liar can say so.

**Cost.** A made-up take fails reads of its whole call again, aloud. A camera could do that all along with one broken frame, and a silent wrong answer is worse.

**Test.** `frames_are_lost_aloud_when_their_camera_has_no_receipt_that_can_be_checked`.
