# A note's pin took the toolbar's taps

**Found by.** An independent test of the pages (screens-35).

**How it showed.** On a phone, a note that lay low in the view covered a button.

**Cause.** The pins were added last, and so lay over everything.

**Fix.** They lie directly over the picture.

**Test.** `an inspection's notes reach everyone, its replay and its report, although a relay dies`.
