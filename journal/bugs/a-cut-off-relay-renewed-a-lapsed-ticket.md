# A relay that was cut off made a lapsed ticket pass the lock

Reports: none; found while looking for other ways in at a relay that has missed a lock.

**How it showed.** A ticket whose bearer no longer counted as being in the call was shown at a relay that had not heard of the lock. That renewed it, and the new one passed the lock everywhere.

**Cause.** A ticket was checked once, and renewed at once, whether or not the relay could have heard the latest decisions.

**Fix.** A relay that reaches no other does not renew a lapsed ticket, and checks it again with each decision that it then hears. One that still has the camera after 2 s takes itself for the last relay alive, and renews.

**Cost.** On the last living relay, a viewer who comes back after over 30 s counts as being in the call only after 2 s, and once there are frames.

**Tests.** In `relay/tests/cluster/absences.rs`: `a_relay_that_is_cut_off_does_not_make_a_lapsed_ticket_good_for_a_call_that_is_locked`, and for the cost `the_last_relay_of_two_renews_a_lapsed_ticket`.
