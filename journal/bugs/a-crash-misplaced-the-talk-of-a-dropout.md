# A crash misplaced the talk of a dropout

**Found by.** An independent test of the clients and connectors (clients-15).

**How it showed.** An ingest was killed 3 s after its camera had returned from 20 s away. The export showed the old picture again after the end, with 5 s of talk that was 23 s late, and lacked the last words.

**Cause.** The voices that still waited were in the log of the first connection, whose backlog is ranked after the whole take.

**Fix.** Waiting voices move to the log of the newest frame. A backlog that follows kept frames puts its earlier voices beside those, in place of a pause of its own.

**Test.** `voices_that_waited_from_before_the_last_kept_frame_are_recorded_beside_earlier_pictures` shows their place. No test of the project shows the move between logs.
