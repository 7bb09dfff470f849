# A deletion erased a call whose name differed only in case

**Found by.** An independent test after public reports (reports-1).

**How it showed.** With an archive on exFAT, `recording delete lobby` erased `Lobby` too.

**Cause.** Both calls had one folder, and an intact manifest of another call counted as damaged.

**Fix.** Such a take is left out of the listing, and never given a tombstone.

**Test.** `a_folder_that_ignores_letter_case_gives_no_call_the_takes_of_another`.
