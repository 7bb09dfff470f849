# A clock that had been outvoted prolonged every ticket

**Found by.** an independent test of access (doors-3).

**How it showed.** One clock of three was a day ahead, and another relay restarted. A token of one minute then got into the next visit, three hours later.

**Cause.** Tickets were dated by a second reading of the clock, the latest that any node might go by. While one right clock was silent, that followed the wrong one, although a majority had already outvoted it.

**Fix.** Tickets are dated as everything else is. See [one date](../one-date.md).

**Test.** `no_node_goes_against_most_of_the_clocks_that_answer_it_or_leaves_a_right_date_for_a_minority`.
