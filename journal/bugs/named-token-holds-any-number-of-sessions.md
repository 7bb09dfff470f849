# One named token held any number of replays and of waiting connections

**Found by.** An independent test of access (doors-12).

**How it showed.** One token played a recording on 40 connections to one thread, and had 40 waiting for a camera there.

**Cause.** The limit of two was checked only for viewers with a ticket.

**Fix.** The same function limits a named viewer's replays of a call. Of those that wait or knock in one seat, all but the two oldest are refused, since they send no reports by which a dead one could be told.

**Test.** `a_named_token_holds_two_replays_or_waiting_connections_and_a_shared_link_any_number` in `relay/tests/cluster/windows.rs`.
