# After a takeover from a tiler that is cut off, voices are 2.1 s late

**Found by.** an independent test of voices, tours and WebSockets (clients-6). It is open.

**Severity:** low to medium.

**It takes:** one fault. The live tiler reaches no relay for 6 s, and its standby takes over.

**Promises:** P513, P401, P46.

**What happened:** a hole of 2.2 s is put into the talk, and all that follows is 2.1 s after its pictures, to the end 20 s later, also across pauses of 1 s. By reading it lasts 40 s, or until nobody speaks for 2.3 s. Nothing names it.

**Repeated** in 3 of 3 runs.

**Cause:** `queue.rs:151` takes the new take's frames to be late by the time since the homes last had a frame. This standby begins at the camera's present, since the old tiler has spooled those 2 s.

**Test.** `known_issue_voices_are_two_seconds_late_after_a_takeover`, which is expected to fail.
