# A visit's report left out a note of its first second

**Found by.** An independent test of the pages (screens-14).

**How it showed.** A note at 0:00 of a replay was not among the visit's notes, and nothing said so.

**Cause.** The page asked for the notes between the visit's own times. A visit begins when relays see pictures, which is about a second after the first was filmed.

**Fix.** A visit has the notes within 150 s of it, which is half of the least pause between two visits. So no note is in two.

**Test.** `a recording leads to its visit, whose findings name each cause and lead to their viewer`.
