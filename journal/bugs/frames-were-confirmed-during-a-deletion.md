# Frames were confirmed during a deletion, and then erased

**Found by.** A reading of the code, and then a test of the real recorders.

**How it showed.** A recording had two open takes. Its first tombstone was stored, and that take's holders lost the catalog before they had spread it. The other take's camera came back, and 203 frames were confirmed and later erased.

**Cause.** Only a take's first commit read its call for deletions, or one after a presumed end. A deletion needs only that the take has no writer, which is so after 3 s.

**Fix.** The writer decides, where it has the record: a commit to a take without a writer waits for a reading of the call, and compares the key that deletions write. A change of homes finds a writer, and reads nothing.

**Cost.** A camera that returns after over 3 s waits for one reading of its call.

**Test.** `no_frame_is_confirmed_that_a_tombstone_which_has_yet_to_spread_will_erase`.

**What is left.** During a rebuild no commit reads its call, so homes that lack the tombstone still confirm frames of a deleted stream, which are erased afterwards.
A lost store gets that tombstone only when one of its holders reports. So a commit would have to wait for the rebuild, and saving is promised to go on through one.
The expected failure is `known_issue_frames_that_are_confirmed_in_a_rebuild_are_erased_with_their_deleted_stream`.
