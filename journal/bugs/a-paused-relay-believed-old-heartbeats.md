# A paused relay believed old heartbeats

Reports: none; found while attacking the fix of recording-1.

While one relay of three stood still, the other two saved a take and died. The third went on, answered for them, and a read left the take out in silence.

It read the heartbeats that had waited in its socket, dated them by when it read them, and so took them for the others' last words.

A recorder now notices that it has stood still for 1.5 s, and hangs up on a peer that says `told_all` on a connection from before that. A live peer has timed it out by then, and dials again anyway.

Tests: `a_relay_that_stood_still_does_not_take_old_heartbeats_for_last_words`, `a_relay_that_stood_still_answers_again_for_those_that_have_spoken_since`.
