# A listing was newer in its standing than in its takes

Reports: none; found while attacking the fixes of recording-10 and promises-3.

A relay with an empty disk was asked for a listing just as it started, and the only other relay was out of the reader's reach. The listing had no take, and no warning.

The reader asked a second time, believed the relay's new word that it had caught up, and threw away the takes that the first round had lacked. And a relay that needed several ticks for one listing
said at its end how far it had caught up, though it had passed the places of the takes that it learnt of meanwhile.

A reader that asks again about silent relays now keeps all of the second answer. One that asks again about missing frames keeps the earlier takes and the earlier standings together. A relay gives
the standing that it had when it began to list.

Tests: `a_take_that_a_relay_learns_of_during_a_listing_is_listed`, `a_relay_that_catches_up_in_the_middle_of_a_long_listing_does_not_claim_to_have_listed_all`.
