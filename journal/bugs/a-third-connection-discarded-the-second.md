# A third connection discarded the second

Reports: none; found by a tester of the clients.

**How it showed.** Three clips were pushed while the first still played. The second was not in the recording, nothing said so, and a drain exited with 0.

**Cause.** A call had room for one waiting connection, and a newer one replaced it. When a connection was left after its 10 s of playing out, that was only logged.

**Fix.** Connections wait in a queue, and are played in order. One that already has a successor skips nothing at its start. Beyond 16 of them, or 128 MiB, the oldest is dropped.
That, and what is left after 10 s, is logged, is the call's `problem` for a minute, counts in `dropped` and fails a drain.

**Cost.** The newest connection waits up to 11 s for each before it. Of the 11th second, which is spent on counting, viewers see nothing.
If the rest cannot be decoded in that second the count is too low, and `problem` says "at least".

**Tests.** `connections_that_wait_are_all_played_in_order`, `a_connection_that_there_is_no_room_for_is_a_problem_and_fails_a_drain`,
`what_a_newer_connection_leaves_unplayed_is_counted_and_told_of`.
