# *Go back to it* went to another moment without a word

**Found by.** An independent test of the pages (screens-24).

**How it showed.** A latecomer who chose an earlier note was taken to their own first moment.

**Cause.** The page sought the note's time although the viewer's time line has a gap there, and a replay skips gaps.

**Fix.** The page does not seek into a gap or beyond the end. It opens the note, with its pictures and the reason.

**Test.** `a guide sees a note's spot on a map, and a latecomer is told why it cannot go back to it`.
