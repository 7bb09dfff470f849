# `GET /messages` lacks a confirmed message, and succeeds

**Found by.** an independent test of suspected losses and wrong answers (leads-8).

**How it showed.** `GET /messages` lacks a confirmed message, and succeeds.

**What it takes.** Its sender's relay and the second home are split off.

**Cause.** Any two relays confirm a message, but the API listed the first home's board alone.

**Fix.** The API asks every relay for a digest of its messages, reads one relay of each kind, and merges them. It fails if two or more are silent and one of those has had a part in the call, unless it is given `partial=true`. A relay has had one if another has seen it as a home or on a link within ten minutes, or if it is among the three of its region at which the call is looked for. That also mends the list of a new first home that lacks earlier messages.

Having the camera carry the last message's date, or the catalog keep it, would have covered only the owner's messages. Confirming a message only once a home has it would have silenced the viewers of a split, and not covered a change of homes.
The cost is a request to each relay for each list, and a 503 while two such relays are down, until they return or are forgotten after ten minutes.

**Test.** `a_list_has_what_any_relay_has_and_is_whole_only_if_at_most_one_is_silent` and `all_relays_but_any_one_have_every_message_although_a_new_first_home_lacks_some`.
