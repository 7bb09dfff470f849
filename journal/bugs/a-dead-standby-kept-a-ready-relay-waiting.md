# A dead standby kept a relay waiting that had the picture

**Found by.** An independent run of the random trials, on seed 5771230033 (S4).

**How it showed.** A viewer had no picture for 34.6 s. All but the last 521 ms were outages of its camera and of its own link.

**Cause.** When its link returned, it reached a relay that was cut off, and that named a standby which had died. It asked that standby for media before the handshake. A relay that has been asked is given its round trip before another is, so a third relay, which had said that it had the base, was not asked until the handshake timed out 280 ms later.

**Fix.** A relay whose connection has not opened has no head start on one that has just said that it has the base. With the outage's end varied, 3 of 16 runs froze, and now none does.

**Test.** `a_viewer_that_returns_to_a_stranded_relay_does_not_wait_for_a_dead_standby`, and `a_standby_that_has_yet_to_shake_hands_keeps_no_relay_waiting_that_has_the_base`.
