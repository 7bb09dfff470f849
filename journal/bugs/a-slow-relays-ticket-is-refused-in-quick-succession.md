# A slow relay's ticket is refused in quick succession

**Found by** [putting an eased test back](../strictness-of-the-tests.md).

**How it showed.** A viewer whose ticket was dated by a relay that is eleven minutes behind came to another relay twice within 1.5 s. The second time it was refused as `full`, and told to try again in 1.5 s.

**Cause.** Such a ticket seems past its date, so its bearer is admitted anew. A relay admits one viewer only once in 1.5 s.

**It is open.** No fix was tried. [Release 0.5 avoided it](relays-with-two-dates-shut-each-other-out.md) by a second date, which let one wrong clock prolong every ticket.

**Test.** `known_issue_a_viewer_with_a_slow_relays_ticket_is_refused_if_it_comes_back_at_once`.
