# Half a minute's absence put a viewer out of a locked call

Reports: none; the fix of access-2 caused it.

**How it showed.** A viewer on a shared link had no relay for 35 s, by its own outage or the cluster's, and was then told that the call was locked.

**Cause.** Every ticket passed a lock for at most 30 s, so that a removed viewer's spares would lapse. That held whether or not anyone had been removed.

**Fix.** A ticket says after which removal the guide has had time to see its bearer (`relay/src/place.rs`). Until the next removal it passes the lock for all its ten minutes, and a withdrawn token too
if its bearer was seen after that. Before any removal 2 s on one connection is enough. After one it takes 30 s without a break, or a removed viewer would show each spare for a moment and put it away again.

**Cost.** Until someone is removed, whoever left a call can come back past its lock for ten minutes. Such a ticket is about 40 bytes longer.

**What cannot be fixed.** Anybody with a shared link can come in twice, and nothing ties the two tickets together: not an address, which a class shares and a phone changes.

- Ann is in a tunnel while Mallory is removed; or "Ann" was Mallory's second window, closed to wait. Relays and the guide get the same packets in both histories, so one of the two promises must give.
  Keeping the removed viewer out is the graver, and Ann is told why, and let in when the call is unlocked.
- In a call of over 40, a second window that goes on watching is one of the audience, which by promise is not listed. Listing it would not tell the guide whose it is. It is listed when it speaks.

Named tokens have neither problem.

**Tests.** In `relay/tests/cluster/`: `half_a_minute_without_any_relay_puts_nobody_out_of_a_locked_call`, `minutes_away_cost_no_place_unless_the_link_was_replaced_meanwhile` and
`after_a_removal_only_half_a_minute_in_sight_makes_a_ticket_outlast_an_absence`. For what is left, `known_issue_a_removal_puts_out_whoever_is_away_from_a_locked_call_for_half_a_minute`
and `known_issue_a_large_call_does_not_show_who_keeps_a_spare_ticket_good`.
