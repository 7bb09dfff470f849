# A take that was begun in a short cut was missed

Reports: none; found while attacking the fix of recording-1.

One relay of three was cut off for under four seconds. The other two began a take, saved frames of it, and died. When the cut healed their hosts said that they had stopped, so the third
answered for them, and a read left the take out in silence.

A relay counts as stopped if its port is found closed within 4 s of its last words, and nothing kept it from saving a new take in that time.

Those words are now a lease. A home does not tell the camera of a take's first frames until two other relays have answered its manifest, unless the lease has run out: no relay outside the pair has spoken
for 7 s, or the take has waited 5.5 s. A relay that restarts with takes on its disk honours the lease that it may have given before. The frames are synced meanwhile, and the camera keeps them.

The first frames of a take are called saved one round trip between relays later, and were up to 5.5 s later where the only third relay had just failed. [The lease is now 1.5 s](a-new-take-waited-for-a-stopped-relay.md).

Tests: `two_relays_that_die_after_a_short_cut_have_saved_no_take_unknown_to_the_rest`, `two_relays_that_restart_unseen_and_die_again_have_saved_no_take_unknown_to_the_third`,
`a_new_take_is_saved_at_once_if_a_third_relay_answers_or_has_long_been_down`.
