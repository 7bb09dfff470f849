# Each stall of etcd leaked a connection

Found by an independent test of a company's own site (site-11).

**How it showed.** After 12 stalls of 1.5 s, each relay had 14 connections to etcd, where it had had 2.

**Cause.** A watch's stream of requests never ended. It kept the connection open after the watch and the client had been dropped.

**Fix.** Dropping a watch ends that stream.

**Test.** `a_connection_that_is_given_up_is_closed_although_it_had_a_watch`.
