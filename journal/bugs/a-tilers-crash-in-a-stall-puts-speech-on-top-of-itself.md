# A tiler's crash in a stall put talk 11 s early, and on top of itself

**Found by.** An independent test of voices, tours and WebSockets (clients-5).

**How it showed.** With a standby, the talk after the crash was mixed over that of the stall. Without one, the export had a still of 11 s although no picture was missing.

**Cause.** The new tiler began with the stall's first pictures, and took them to be late only by the time since the homes had last heard a tiler. The export also made the picture stand still for any voices that outlasted a take by over 2.5 s.

**Fix.** Each tiler tells its front at which time of the stream a voice now belongs, and [the next goes on from there](../talk-at-the-front.md). It notes that in its frames, and an export then lets voices go on beside the next take's pictures.

**Test.** `talk_that_a_crashed_tiler_has_kept_too_is_heard_once_and_holds_up_no_picture`, and `what_is_said_between_two_takes_reaches_the_second_with_its_times`.
