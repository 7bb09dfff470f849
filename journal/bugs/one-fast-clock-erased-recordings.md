# One fast clock erased recordings

**Found by.** an independent test of the changes to access (seats-2, seats-3). It was a regression, and in no release.

**How it showed.** Two relays of three started, one with a clock a year ahead. A recording of a minute ago, which was to be kept for 30 days, was erased. With a clock 40 days ahead, so were the events.

**Cause.** Of two clocks that had never agreed, both relays went by the later. Expiry asks for two relays that have reached a date, so it counted the wrong clock twice.

**Fix.** That rule is undone. In a tie each relay keeps its own clock, as in 0.5. See [one date](../one-date.md).

**Test.** `two_clocks_that_have_never_agreed_each_stand_and_know_of_the_later`, `no_node_goes_against_most_of_the_clocks_that_answer_it_or_leaves_a_right_date_for_a_minority`.
