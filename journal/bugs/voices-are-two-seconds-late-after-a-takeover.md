# After a takeover from a tiler that was cut off, voices were 2.1 s late

**Found by.** An independent test of voices, tours and WebSockets (clients-6).

**How it showed.** A hole of 2.2 s was put into the talk, and all that followed was 2.1 s after its pictures.

**Cause.** The standby took its frames to be late by the time since the homes had last had one. But the old tiler had spooled those, and the standby began at the camera's present.

**Fix.** The homes no longer say how late a take is. [The last tiler does](../talk-at-the-front.md), through its front. The same run now has every word within 0.1 s of its picture.

**Test.** `the_next_tiler_records_in_its_place_the_talk_that_a_lost_one_had_not_saved` has that word passed on. Only the script that found it has a tiler that is cut off.
