# Steady changes in one call stalled the notes of all

**Found by** an independent test of notes and messages (notes-14).

**How it showed.** After five minutes of 55 changes a minute, which is within the limit, changes got no answer, and another call's one note could not be listed in 21 s.

**Cause.** A change saves two takes, and a recorder allowed a notebook one a second, as it does a camera. Saves that waited held the turns that all calls share. Each change also erased what any other had replaced, with a request for each version.

**Fix.** A notebook may have four takes a second. A change erases only its own note's versions, in one request.

**Test.** `only_a_notebook_may_keep_up_two_takes_a_second`.
