# Archived frames were logged as damaged

**Found by.** A check of operations (K16).

**How it showed.** With an archive, relays logged about 60 frames as damaged in two runs, although reads were whole.

**Cause.** By the code, a read that was queued before its frame was dropped finds no record, and was logged like one that finds a bad record. The two runs were not repeated.

**Fix.** A failed read is logged only if the index still has the frame. The daily check already did that.

**Test.** `damage_while_running_is_found_by_a_read`.
