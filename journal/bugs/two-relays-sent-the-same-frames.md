# After a short pause of the edge, two relays sent the same frames

Reports: freeze-2.

**How it showed.** Far viewers on 3 to 4 times the base froze in 117 of 150 runs with five pauses of 200 to 300 ms.

**Cause.** A viewer that asked its standby went on asking the silent edge. That woke, each relay filled the whole link, and the buffer dropped parts of both copies.

**Fix.** On a link of under six times the base, an edge that stays silent for 30 ms after a ready standby was asked is told to stop. The viewer then stays with the standby, unless that fails too.
Stopping at once was worse, since most alarms on a thin link are false and each then restarted the feed. So was going back to an edge that answered first: the standby's first RTT was already on its way.

**Cost.** A short outage of a thin link may move its viewer to the standby.

**Tests.** `an_edge_that_wakes_from_a_pause_is_not_asked_beside_the_standby` in `crates/client/src/viewer/pool.rs`, and `far_viewers_on_thin_links_come_through_short_pauses_of_their_edge` in `crates/lab/tests/freezes.rs`.
