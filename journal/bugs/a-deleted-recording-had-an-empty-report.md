# A deleted recording had an empty report

**Found by** an independent test of the pages (screens-15).

**How it showed.** The report of a deleted recording said "There are no notes", and was ready to print. The question before the deletion did not say that notes go too.

**Cause.** A listing of notes answered alike for a recording without notes and for none.

**Fix.** It says `no_recording`, and the report then says so and cannot be printed. A token gets the same answer for a recording that it may not read, so it learns nothing of those. A 404 would have broken programs that list notes by a recording's id.

**Test.** `the links of a report are named under Share, and a deleted recording has no empty report` in `web/test/browser/drafts.test.ts`.
