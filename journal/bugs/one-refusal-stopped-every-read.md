# One refusal stopped every read

Reports: recording-16.

A relay with a wrong clock refused the token, and that ended every command, although the relay held nothing.

Such a relay now counts as silent, and is named with its reason. A request fails with a refusal only when no relay is left.

Test: `one_relay_that_refuses_the_token_is_named_and_stops_no_read`.
