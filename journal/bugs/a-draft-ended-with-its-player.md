# A draft ended with its player

**Found by** an independent test of the pages (screens-7, 8 and 36).

**How it showed.** *Go back* and *Live* emptied a note or a message that was being typed. In the report, saving one note dropped the edit of another. After Escape, N did nothing, and the hidden form later saved at its old moment. A pasted text was cut without a word.

**Cause.** The text was only in its field. *Go back* makes the player anew, the report reloaded itself, and the fields had a `maxlength`.

**Fix.** What is unfinished belongs to the element, and each player only shows it, so a *Save* that is under way outlasts the change too. The report changes a row in its place. N brings back a form that has anything in it and says why, and replaces an empty one. A text that is too long stays, with its limit named.

**Test.** In `web/test/browser/drafts.test.ts`: `a note and a message outlast Go back, Live and Escape, and the note keeps its moment`, `a pasted text that is too long stays whole, and its limit is named` and `in the report, saving or deleting one note leaves what is typed in another`.
