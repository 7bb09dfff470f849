# Half a minute's absence put a viewer out of a locked call

Reports: none; the fix of access-2 caused it.

**How it showed.** A viewer on a shared link had no relay for 35 s, by its own outage or the cluster's, and was then told that the call was locked.

**Cause.** Every ticket passed a lock for at most 30 s, so that a removed viewer's spares would lapse. That held whether or not anyone had been removed.

**Fix.** A ticket says whether the guide has had time to see its bearer (`relay/src/place.rs`). If so, and the bearer [was in the call when it was locked](a-kept-ticket-passed-a-later-lock.md), it keeps its place through an absence.
2 s on one connection is enough until someone is removed. To outlast a removal takes 30 s without a break, ending no earlier than half a minute before the lock. Otherwise a removed viewer would show each spare for a moment and put it away again.

At first every removal ended every absent place, however long its bearer had been there. That made the lock alone final, which was never promised, and put out honest viewers, which was.
Now it does so only for those whose link has been replaced, which is what the guide to calls has always asked for to make a removal final.

**Cost.** Until the link is replaced, a second window that a removed viewer had open for half a minute, at the lock or since, can come back after it was closed. It is listed then, and its removal is for good.
That bends the promise that a removed viewer stays out (`known_issue_a_removed_viewers_second_window_passes_the_lock_until_the_link_is_replaced`). Tickets are up to 70 bytes longer.

**What cannot be fixed.** Anybody with a shared link can come in twice, and nothing ties the two tickets together: not an address, which a class shares and a phone changes.

- Ann is in a tunnel while Mallory is removed; or "Ann" was Mallory's second window, closed to wait. Relays and the guide get the same packets in both histories, so one of the two promises must give.
  The guide says which: Ann keeps her place unless the link is replaced. If she had only just come she loses it anyway, or each two seconds that Mallory spent would buy a place that the guide hardly saw. She is told why.
- In a call of over 40, Mallory's second window goes on watching; or it is a 46th viewer's. Again the packets are the same, and putting it out drops an admitted viewer in the second history. By promise it is not listed,
  and listing it would not tell the guide whose it is. Refusing spares that send no reports would only make them report. It is listed when it speaks.

A removal could also end the absent places that once shared an address with whoever is removed. That is wrong both ways. Ann and Mallory sit in one office, and Ann's laptop sleeps while Mallory is removed;
or both windows are Mallory's. The addresses are the same in both, so Ann would lose her place. And Mallory need only open the second window on her phone, or from another address of her IPv6 prefix, to keep it.
A mark that the page keeps in the browser is shed by a private window. Either would make the lock look final where it is not, so neither was built.

**Tried and undone.** Each of these made one expected failure pass, and broke the other promise:

| Attempt | Mended | Broke |
|---|---|---|
| A removal ends every absent place | The second window | Two tests: a viewer who had watched for a minute is locked out for somebody else's removal, also when a cut ends |
| A place outlasts a removal for only two minutes of absence | The second window after five minutes, though the rule admits it sooner | One test: that viewer is locked out after five minutes |
| A glimpse of 2 s outlasts a removal | Whoever has only just come | Four tests: each lets a removed viewer's spare back in |

No rule can do better. The test of the second window does nothing that ties its two windows together, so it is also the history of two people, of whom the one who was not removed must get back in.

Named tokens have neither problem.

**Tests.** In `relay/tests/cluster/`: `half_a_minute_without_any_relay_puts_nobody_out_of_a_locked_call`, `minutes_away_cost_no_place_unless_the_link_was_replaced_meanwhile`, `a_removal_puts_out_nobody_else_who_is_away_from_a_locked_call`,
and for the spares `after_a_removal_only_half_a_minute_in_sight_makes_a_ticket_outlast_an_absence`, `a_spare_that_only_looked_in_before_the_lock_...` and `a_removal_is_final_once_the_link_is_replaced_...`.
For what is left, `known_issue_a_removal_puts_out_whoever_has_only_just_come_and_is_then_away_for_half_a_minute` and `known_issue_a_large_call_does_not_show_who_keeps_a_spare_ticket_good`.
