# A front's full disk went unnamed

**How it showed.** The disk of an ingest that only had the camera's connection was full for 5 s. No status had a `problem`, although losing the tiler could then have lost pictures.

**Cause.** A log knows when its folder lacks something, but only a publisher asked it, and a front has none. The API also asks only the tiler for a call's status.

**Fix.** The front's status asks its logs. It also posts what only it knows to the tiler, every 5 s while that holds, and the tiler shows it for a minute. A connection that broke off goes the same way.
A record in the share was the other option. It would have waited behind the backlog, which is when it matters most.

**Test.** `what_only_a_front_knows_is_in_the_calls_problem`.
