# A tour without a guide had no room

**Found by.** An independent test of voices, tours and WebSockets (clients-1).

**How it showed.** 15 s after the guide had left, everyone still listed the guide. A newcomer was never sent the room, and so had neither a microphone nor a hand.

**Cause.** Nothing was published while the list was empty, as it is in a tour unless somebody stands out.

**Fix.** [A room of over 40 is in use](a-tour-without-a-guide-passes-for-a-small-call.md) whoever is listed, and is published.

**Test.** `a_tour_stays_one_and_keeps_its_room_when_its_guide_has_left`.
