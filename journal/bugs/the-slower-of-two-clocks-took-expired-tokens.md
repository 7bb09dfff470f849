# The slower of two relays took expired tokens

**Found by.** The design of [one wall clock](../one-wall-clock.md), which named it as left.

**How it showed.** Only two clocks answered, and they had never agreed. The relay whose clock was behind took tokens that had expired.

**Cause.** In a tie each node goes by its own clock, since nothing says which is right.

**Fix.** It still dates things by its own, but a token must be good by both. Only a tie counts, so a fast clock that most of those which answer outvote refuses nothing.

**Cost.** If it is the other clock that is ahead, both relays now refuse a token that lasts less than its lead, where only one did. They still misdate events, for which there is no cure.

**Test.** `of_two_clocks_that_have_never_agreed_the_later_says_what_has_expired`.
