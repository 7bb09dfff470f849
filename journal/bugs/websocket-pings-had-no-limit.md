# WebSocket pings had no limit

Reports: relay-2, relay-12.

**How it showed.** One stranger that sent pings and never read grew a relay by 1 GB in 6 s. Many froze the viewers on WebSockets for seconds.

**Cause.** The library queues a pong for each ping. Pings were skipped uncounted, on the two threads that carry all WebSockets, and
a connection was read for as long as it had bytes.

**Fix.** More than two pings or pongs a second, after 40 at once, close the connection with a reason. Empty continuation frames and
tiny TLS records would do the same harm unseen, so every TCP connection also yields its thread after each KiB that it reads. That
costs a system call for each KiB, and viewers send little.

That left a pause of about 250 ms. Each of 2,000 sockets had its 40 pings answered in one turn, by 40 system calls, and a viewer waited behind them all in the runtime's queue.
Now a connection is not read for 100 ms after each ping beyond two a second. Pongs cost no answer, and do not wait.

**Tests.** `only_a_few_pings_are_answered_before_other_connections_have_their_turn`, `a_flood_of_pings_or_pongs_ends_the_connection`, `a_flood_is_read_a_little_at_a_time_and_nothing_is_lost`.
