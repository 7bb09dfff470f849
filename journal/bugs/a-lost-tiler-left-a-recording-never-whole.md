# A lost tiler left a recording that was never whole

**Found by.** An independent test of suspected losses (leads-3).

**How it showed.** Another tiler had recorded every picture. The API's export got 409 for five minutes, and `whole` stayed false for good.

**Cause.** Only a spool's own ingest removes its entry from the catalog, and no camera ever ended the lost tiler's take.

**Fix.** A front's entry stands for all of its stream, so a tiler makes none for a share whose front still hears of it. A take that no camera has ended is no flaw if other takes go on from it without a hole.

**Test.** The end of `a_recording_is_neither_whole_nor_exported_while_a_front_has_its_middle`.
