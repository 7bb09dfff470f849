# Cameras that wait for their round are told that no relay answers

**Found by.** An independent test of the mends (again-2).

**How it showed.** Sixty unrecorded cameras of one second began together at an idle `serve`, and 15 exited with "no relay answered". Longer and recorded ones only warned, and lost nothing. With rounds of 500 ms all got in.

**Cause.** Relays take new cameras in [rounds of a second](../pacing-a-rush.md#rounds-of-a-second), however small those are, and a publisher counts being put off as silence.

**It is open.** No fix was built. The longer rounds stay, since the shorter ones let floods freeze the viewers of other calls.

**Test.** `known_issue_an_idle_shard_puts_off_some_of_fifteen_cameras_for_over_a_second`.
