# An export repeated pictures after a power cut

An independent test of the ingest found it.

**Cause.** A log is synced once a second, so after a power cut it did not know of the last frames that relays had saved. Their second copies were not marked as repeats. A margin would not do, since a disk may be any time behind.

**Fix.** Each recovered frame has a note, of nine bytes, and each second of them proves its stream. The export leaves such a frame out if an earlier take has its time.

**Test.** `each_picture_is_exported_once_if_a_power_cut_has_left_the_log_unaware_of_saved_frames`
