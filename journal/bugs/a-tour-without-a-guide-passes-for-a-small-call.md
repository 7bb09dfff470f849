# A tour without a guide passed for a small call

**Found by.** An independent test of voices, tours and WebSockets (clients-2).

**How it showed.** In a call of 60 at three relays, listeners were sent each other's names, and 7 to 9 of 40 messages to everyone were taken.

**Cause.** A tour lists only those who stand out. With an empty list the room counted as unused, so its state was not repeated and expired. Each relay then counted only its own viewers.

**Fix.** A room of over 40 is in use whoever is listed.

**Cost.** Once anybody has taken part in a tour, its relays exchange the room's state twice a second for as long as over 40 watch.

**Test.** `a_tour_stays_one_and_keeps_its_room_when_its_guide_has_left`.
