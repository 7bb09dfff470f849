# After a long outage of the catalog, a read was short and succeeded

**Found by.** An independent test of the recording core (saved-21).

**How it showed.** Only 3,970 of 5,099 frames that two disks had held counted as saved, so a read did not miss a later object.

**Cause.** Each drop for the archive adds a part to the camera's receipts, and only the oldest 32 were ever sent.

**Fix.** A commit has the oldest 16 parts and the newest 16. Relays note each part's frames while it is among the newest.

**Test.** `all_that_was_held_in_a_long_outage_of_the_catalog_counts_as_saved_after_it`.
