# A guest could pass for the guide, and the guide for a guest

**Found by** an independent test of the pages (screens-23 and 26).

**How it showed.** The messages of a viewer called "Guide" differed from the guide's only in colour. The guide's own note was by "Guest", at the spot of the last note that the guide had tapped.

**Cause.** Only a name was shown. A page without a picture still has a gaze, which a tap on a note turns.

**Fix.** In the list, a guide's and the owner's messages have a mark beside the name. A guide's form has the name "Guide" filled in, and a note that is written without a picture is sent without a direction.

**Test.** `a guide sees a photo, which can be transparent, unreadable or removed, and is marked as the guide` in `web/test/browser/drafts.test.ts`.
