# A deleted recording's notes returned

**Found by.** An independent test of the fixes to deletions and ends (erase-3). No release had it.

**How it showed.** A recording was deleted while its camera was out of reach and the archive was down, so its notes were hidden but not yet erased. The camera came back, and they were listed on its new recording.

**Cause.** Notes are pinned to a take's number, and count as deleted while no kept take has it. [What is filmed after a deletion](a-deletion-erased-what-was-filmed-later.md) is saved under the same number.

**Fix.** A note that relays saved before the deletion of a take which has since been renewed is deleted too. It is not listed or fetched, and is erased like any other. Relays' clocks give both dates.

**Test.** `a_take_that_is_renewed_after_its_deletion_has_only_the_notes_that_were_saved_since`.
