# Drains dropped frames that had once been uploaded

**Found by.** An independent test of the operator's tools (operator-17).

**How it showed.** A bucket was lost, and the relays were started without it. Replacing each disk in order then lost 360 of 479 saved frames, while `status` said safe.

**Cause.** The mark that a frame is archived only grows. Repair, drains and the audit believed it whether or not there was an archive.

**Fix.** The mark counts only while some relay has an archive. A relay that drains while its archive fails also hands over every frame that it still holds.

**Test.** `frames_that_were_uploaded_to_a_former_archive_survive_the_replacement_of_every_disk`.
