# A corrected note was saved twice, and a cancelled one once

**Found by** an independent test of the pages (screens-6, 9 and 11).

**How it showed.** After a lost answer to *Save*, a corrected word made a second note. *Cancel* during a slow *Save* stopped nothing, and the answer then closed the next note's form. A change of a note that another had changed could never be saved.

**Cause.** A note's id comes from its key and its text, so only the very same request is a repeat. The form did not know that a request was out, and kept the version that it had begun with.

**Fix.** A `Draft` sends an unanswered request again as it was, and then changes the note that comes back. The form is locked while it saves. After a conflict it shows the other's text and takes that version, and after a deletion it offers to add the note anew.
*Cancel* after a lost answer says that the note may have been saved, and lists the notes. Deleting it would need its id, and the only sure way to that is to add it.

**Test.** In `web/test/browser/drafts.test.ts`: `a note is saved once, and never behind a Cancel, when its answer is slow or lost` and `a change is kept when another changes or deletes the note meanwhile`.
