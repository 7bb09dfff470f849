# A ticket that was kept from an earlier visit passed the lock for ten minutes

Reports: none; [the fix for absent viewers](an-absence-cost-a-place-in-a-locked-call.md) caused it.

**How it showed.** A viewer left, and minutes later the guide looked at the list and locked the call. The viewer came back with its ticket, or whoever it had given that to.

**Cause.** A ticket whose bearer had once been seen passed any lock until someone was removed.

**Fix.** It passes only a lock that was made while its bearer counted as being in the call: the lock's time is before the ticket's `inside_ms` (`relay/src/place.rs`). So a lock can add nobody to those whom the guide had on the list
in the half minute before it. A return to a call that seems open is [judged again](the-end-of-a-cut-put-out-a-viewer-who-was-in-at-the-lock.md) when a lock from beyond a cut is heard.

**Cost.** A viewer who has been in a tunnel for over 20 to 30 s when the call is locked is locked out. Nothing tells it from one who has left, and it is not on the list that the guide locks.
That breaks the promise that a viewer returns from its own outage, which held here before (`known_issue_a_lock_puts_out_whoever_has_been_away_for_half_a_minute_when_it_is_made`). Whoever leaves to come back past the lock
need only go silent, so the packets are the same, and one promise must give. A stranger who watches a locked call is worse than a viewer who is told that it is locked.

The two histories: Ann watches for a minute, enters a tunnel, and 35 s later the guide locks a list that she is not on; or Mallory watches for a minute, drops her own packets until she is off the list, and waits for the lock.
Both then show the same ticket. Whether the viewer said goodbye does not help, since Mallory would not, nor does its address, which Mallory keeps and Ann may lose. A longer grace moves the limit for both:
one minute more was tried, which let Ann back in and failed four tests in which someone who had left must stay out.
Only the guide could tell them apart, if it were shown who is absent or were asked about each return. Relays keep no such list, and a guide of a large call could not read it.

**Tests.** In `relay/tests/cluster/places.rs`: `a_lock_keeps_out_whoever_had_left_the_call_though_it_has_kept_its_ticket` and `whoever_had_left_and_came_back_beyond_a_cut_after_the_lock_is_out_once_that_is_heard`.
