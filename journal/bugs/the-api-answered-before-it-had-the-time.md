# The API answered before its relay had the time

**Found by.** an independent test of access (doors-5).

**How it showed.** In the first tenth of a second, a relay with a slow clock signed new tokens for an owner's token that had expired.

**Cause.** Only the shards and the recorder waited for the first poll.

**Fix.** The API and the routes for orders wait for it too, for up to 2 s, and then answer 503. `/status` and `/metrics` were first left out, since they tell why a relay has no members, and an expired token could read them in that time. They now wait too. The cost is that in a cluster with keys, only its log says why a relay has never had a member list.

**Test.** `the_api_takes_no_expired_token_while_its_relay_waits_for_the_time`, and `no_expired_token_reads_the_metrics_while_their_relay_waits_for_the_time`.
