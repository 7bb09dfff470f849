# ffmpeg 8.0 could not connect by WHIP

**Found by.** An independent test of WHIP (whip-2).

**How it showed.** It got 201, and gave up after 5 s, since none of its checks of ICE was answered.

**Cause.** Its checks state no priority, and str0m drops such a check.

**Fix.** A session verifies such a check with its password, adds a priority and signs it again.

**Test.** `a_check_without_a_priority_is_answered_only_if_it_has_the_password`.
