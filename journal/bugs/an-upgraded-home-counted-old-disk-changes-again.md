# An upgraded home counted old disk changes again

Reports: none; found by a tester of [the fix for homes that joined beyond a cut](homes-that-joined-beyond-a-cut-lost-their-disks-unseen.md), on real processes. **Still open**, and caused by that fix.

**How it showed.** Four relays ran d495e69c, and a camera was killed. The two that were not its homes were upgraded with new disks, 8 s apart. Then the homes were upgraded in place, while the take was still open.
`fetch` needed `--partial` from then on, 2 times of 2, though no frame was lost. It does not happen if the two keep their disks, nor in an upgrade from caaae12.

**Cause.** The homes' old build saw and cleared both changes, but kept only the new numbers. The new build hears `is_replaced` from both at once, and counts two disks as lost together.

**What was considered.** A home could take `is_replaced` for old news where an earlier build had kept that disk's number. But that build also kept, unawares, the numbers of new disks whose first ones it had never met.
Its file does not tell the two apart, so that would bring back a read that ends early in silence, where this fails aloud and loses nothing. For that reason the fix that caused it stays, too. No change was built or run.

**To avoid it,** upgrade every relay before replacing disks.

**Test.** `known_issue_disks_that_were_replaced_in_turn_fail_reads_once_the_homes_are_upgraded`.
