# The guide's page did not show a note's spot

**Found by.** An independent test of the pages (screens-27).

**How it showed.** A guide who tapped a note could not tell where it was.

**Cause.** Spots were drawn only over the picture, which that page lacks.

**Fix.** The open note has a map with its spot. The map of people would not do, since the panel takes its place.

**Test.** `a guide sees a note's spot on a map, and a latecomer is told why it cannot go back to it`.
