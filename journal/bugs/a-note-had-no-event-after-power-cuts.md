# A note had no event after two power cuts

**Found by.** The last independent check of a whole cluster's record (seed 77104).

**How it showed.** A note was in flight at a power cut of everything, and got 201 at its retry. A second cut came 14 s later. The note was kept, but no `note.saved` came in the next 130 s.

**Cause.** It is not known. The event may only have been waiting for its take to be sealed.

**It is open.** No fix was tried, and it has no test.
