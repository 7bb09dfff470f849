# A ruling was lost if the guide's connections both failed just after it

Reports: none; found while trying the fix of player-6.

**How it showed.** The guide locked the call and muted someone, both its relays died, and neither happened.

**Cause.** A decision was forgotten once it had been sent.

**Fix.** The viewer keeps it until a relay that it was sent to still answers a second later, and sends it again if they have all failed before that.
The cost: a decision that had arrived after all can then undo one that another guide made while the first was away.

**Test.** In `crates/relay/tests/cluster/`: `a_ruling_outlasts_the_death_of_both_relays_that_it_was_sent_to`; and
`a_ruling_that_was_passed_on_is_not_repeated_over_a_later_one_of_another_guide` for the other side.
