# An opened call was still called ended

Found by an independent test (history-4).

**How it showed.** Viewers were turned away after an opening at another relay.

**Cause.** A router without clients took its old clock for a fresh briefing.

**Fix.** It waits for its links to answer before it refuses.

**Test.** Only the reproduction that came with the report shows it.
