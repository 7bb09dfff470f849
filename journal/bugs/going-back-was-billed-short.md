# Going back was billed short

Found by an independent test that followed the guides as a new user (user-9), and by one of the clients (clients-10).

**How it showed.** What a viewer played after the call's end was never counted. A viewer who had gone back and paused was said to have timed out, and one stay of 77 s was billed as two of 28 s in all.

**Cause.** Its bytes went to its stay, which had ended with the call. A relay that had once been told to stand by counted a viewer as its own only while it had a live feed for it.

**Fix.** Bytes after the end are told as `recording.played`. A relay also counts a viewer that takes a recording from it.

**Tests.** `a viewer who has gone back has one stay through a pause, and what it plays after the end is billed`.
