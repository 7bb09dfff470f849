# `list` called intact frames lost

**Found by.** An independent check of clients' histories (history-11).

**How it showed.** With a slow archive, listings named the last frames of a take that had just ended as lost.

**Cause.** The archive is listed last, and its manifest named frames that were saved after the holders had answered.

**Fix.** If the catalog had the take as open, and the archive's manifest names newer frames that were not found, the listing keeps the catalog's account of the take.

**Test.** `frames_that_were_saved_during_a_listing_are_not_called_lost`.
