# A failure just after a rush of viewers or a flood of cameras froze viewers

**Found by.** Random trials of overloads (K38), and again by trials 15270109104, 15077310010 and 15077310012.

**How it showed.** Up to 200 viewers froze for up to 1.9 s, when a relay or a zone failed 2 s after a crowd had filled slow cores.

**Cause.** Idle relays let a crowd in at once, and its media then left no time for its standbys' handshakes. They also took more cameras than their cores carried, before any load had shown.

**Tried before.** The ingest held newcomers until the camera had named a second home, for up to 5 s. Of 80 floods, one broke a promise without that, and five with it.

**Fix.** [Newcomers and new cameras are paced.](../pacing-a-rush.md) A rush of browsers is not.

**Test.** `nobody_freezes_when_a_failure_follows_a_rush_on_slow_cores`, `nobody_freezes_when_a_failure_follows_a_flood_of_cameras` and `newcomers_get_a_third_of_an_idle_host_and_other_clients_all_of_it`.
