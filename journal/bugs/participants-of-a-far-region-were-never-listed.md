# The participants of a far region were never listed

Found by an independent test of two regions (regions-4).

**How it showed.** With 260 ms between two regions, each region's API listed only its own viewers, and counted the other's relays as silent.

**Cause.** A relay had 1 s to answer, and a new connection with its request takes four round trips.

**Fix.** It has 2 s, as for `status`, which does for round trips of nearly 500 ms. A relay or an ingest that hangs now delays such a listing by 2 s instead of 1 s.

**Test.** `a_relay_that_takes_four_round_trips_of_260_ms_is_not_called_silent`.
