# A deletion dropped the rest of a piped file

**Found by.** An independent test of earlier fixes (fixes-54).

**How it showed.** `publish - --record < clip.ts` was deleted after 3 s of 24. The call ended at once, with nothing recorded.

**Cause.** All that had been read ahead counted as filmed before the deletion.

**Fix.** A pipe counts as filmed only as far as it could have come in real time. Exempting pipes altogether would have let a live one's deleted backlog return.

**Test.** `a_piped_file_goes_on_after_its_recording_has_been_deleted`.
