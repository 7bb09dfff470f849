# A finished recording can never be read from the archive alone

**Found by.** an independent test of a whole cluster's record (record-8).

**How it showed.** A finished recording can never be read from the archive alone.

**What it takes.** A relay was killed under a note, which was then sent again.

**Cause.** A retry confirms any version whose three frames are saved, although its writer has died before ending the take. Without the catalog, a take that its camera has not ended may have more frames, so the read failed.

**Fix.** A version has no more than three frames, so it is whole once those are saved. That also mends the notes that are stored so already.

**Test.** `a_note_is_whole_without_the_catalog_although_its_writer_has_not_ended_it`.
