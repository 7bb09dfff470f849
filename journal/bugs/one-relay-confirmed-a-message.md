# One relay confirmed a message

**Found by** reading the code, in an independent test of a whole cluster (audit).

**How it showed.** In a simulated cluster of two relays, of which one was dead, a message was confirmed. A list counts as whole while one relay is silent, so it could then have succeeded without it.

**Cause.** A first home confirmed by itself whenever its camera named no second home. That was meant for a cluster of one relay, and also holds for a while after each failure.

**Fix.** It does so only if every other member has been stopped in order or given up. Otherwise the message is still delivered, and its sender is told after ten seconds that it may not have arrived. So a cluster with one survivor confirms no message until another relay is back.

**Test.** `a_lone_home_confirms_a_message_only_if_the_cluster_has_no_other_relay`.
