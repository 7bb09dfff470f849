# The API listed the last run's messages

**Found by** an independent test of what a back end and its users meet (gate-1).

**How it showed.** A camera finished, and the next began 135 s later. `GET /messages` had the first run's messages among the second's. Viewers rightly got none.

**Cause.** Viewers are sent a message by the run that it is marked with. The API went only by the date at which the run began, which a camera's finish does not move.

**Fix.** Relays give the API each message's mark and the run that they know. It drops what the catalog or any relay has left behind.

**Test.** `a_list_has_nothing_of_a_run_that_the_catalog_or_any_relay_knows_to_have_finished`.
