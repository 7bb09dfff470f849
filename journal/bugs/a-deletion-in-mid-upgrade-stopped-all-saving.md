# A deletion in mid-upgrade stopped all saving

**Found by.** An independent test of the operator's tools (tools-21).

**How it showed.** With one relay of three upgraded, a running recording was deleted. About 330 later frames were neither saved, spooled nor named, and `publish` exited with 0.

**Cause.** A home of 979a6056 sends a tombstone without an extent, at which a camera gave its take up. Such a home also knows no renewals, so it answers the new key with the old one's tombstone.

**Fix.** A camera that is filming goes on after any tombstone. A home that then speaks of the former key counts as one that refuses frames, so they wait in the spool and the camera looks for another.
A camera of 979a6056 still stops recording, and says that the recording has been deleted. Relays cannot mend that: its key never changes, so all that it sends is under the tombstone, and without the tombstone it would spool for ever.

**Test.** `what_is_filmed_after_a_deletion_waits_while_a_home_is_of_an_earlier_release`.
