# A replay at speed 2 is silent on a slow page

**Found by** [the browsers' suite on busy cores](../strictness-of-the-tests.md).

**How it showed.** The pictures went on, about 17 times a second, and at most one piece of sound was played. That happened in 4 of 14 runs.

**Cause.** A browser's decoder finishes about one chunk for each redraw, and a chunk has at most 120 ms. Speed 2 thus needs a redraw every 60 ms. A replay drops no packet that waits, so a slower page
decodes only packets that are already too late. In a model of the page, 458 of 500 pieces are played with a redraw every 55 ms, and none at 60. By the same reckoning, speed 1 falls silent at 120 ms.

**It is open.** No fix was tried. A limit on the packets that wait, as a live call has, would drop the sound of a slow camera and held-up speech, which come seconds at a time. Packets should be dropped by when they are due.

**Test.** `known_issue_a_replay_at_speed_2_is_silent_on_a_page_that_redraws_15_times_a_second`, in `web/test/opus.test.ts`.
