# Collected tickets took the room for a second failover, and of a viewer whose edge answered only relays

Reports: none; left by [the room that standbys hold](hoarded-tickets-took-the-room-for-a-failover.md) and by [the check on their edges](collected-tickets-displaced-viewers.md).

**How it showed.** A stranger filled the relays with the tickets of a shared link. A viewer survived one failure, and froze for good at the next. So it did at the first, if its edge still answered other relays.

**Cause.** A standby's relay knew only what it saw itself. To it, a viewer that had watched elsewhere for an hour was one more ticket, which came after the room was gone.

**Fix.** The edge knows, so it is asked (`relay/src/seat.rs`, `vouching.rs`). Admission counts those who are being fed, so a viewer fits beside all who have been fed for longer, and no ticket can make up for that time.
A relay that a failure would fill beyond 90% asks the edges of its standbys for the age of their seats. One that is vouched for displaces younger seats, whether or not its edge lives.
An edge vouches for a seat to one connection at a time, and gives it up a second after that has taken over, so a seat is not copied. A seat that is not fed for 2 s, or that its edge does not know, has no age.

Age alone would have been a new hole: a stranger who was there first could move its seats to one relay, and displace a viewer whom nothing could displace before.
So room that was given while the relay was no fuller than admission makes it is *firm*, and yields to no age. A standby's is firm only if its edge is really gone.

In 5 of 160 runs with two failures a viewer still froze: the home had just moved its standby from one filled relay to another. Standbys no longer move to an overfull relay, and none of the 160 freezes.

A stranger that was there first could still move its seats to a viewer's second standby. So a relay closes a standby whose seat has had no room for half a second, and the viewer finds another while its edge can vouch for it.
It does that at most once in 5 s for each viewer, which is a handshake each time where no relay has room. [Ages had faults of their own](tickets-that-came-later-displaced-a-viewer.md).

The age is not in the ticket, since a ticket can be shown at every shard at once, and the standby has seen only an old one. Shares for each address or token would fail an office, or everyone on the same link.

**Cost.** A relay that is so full has a link to each edge of its standbys, and exchanges about 35 bytes a second each way for each of them. A cluster that admission has filled is so only after a failure.
Asking from 70% had such a cluster ask for long, and voices there had a gap of over 500 ms in 4 runs of 24, against none. As it is, 5 runs of 48 have such a gap, and 2 without this fix.
A takeover at a relay that is fuller than admission makes it now pings the old edge for 2 s.
When more relays are lost than admission allows for, those who freeze are the latest to have come, where they were the last to fail over. A relay of an earlier release vouches for nobody.

**What is left.**
- A viewer whose own link is out for over 1.5 s loses its seat, and the stranger can take the room meanwhile. To every relay it is then a ticket that was used for a while and put away, as the stranger's are.
  Keeping its room for longer would keep that of every viewer who leaves in silence from newcomers, and only move the limit.
  Keeping only its age for 20 s did not make the test pass.
- A stranger that has really been watching, since before a viewer came, can move those feeds to the last relay that the viewer could turn to. Three relays admit 63 viewers where one carries 45, so after two failures some must freeze, and the stranger's are admitted viewers like any other.
  With more relays it must fill all that are left, or move its seats within seconds of the failure. It needs as many as the firm feeds leave room for: 44% of one of three relays, or (by reasoning) 20% if it has posed as standbys of a member that was dead.
  The same seats can displace a viewer from an edge to which it moved while that was fuller than admission makes it. It then turns to its standby, after 117 to 240 ms in nine runs. Before seats had ages, nothing displaced it
  (`known_issue_older_seats_push_a_viewer_who_has_moved_to_a_full_relay_on_to_its_standby`). Two fixes were tried and undone, since each turned a move into a freeze.
  Making every feed firm after 3 s kept the viewer where it was, but made the stranger's firm too: five other tests failed, in four of which viewers had no room for 3.6 s, until the run ended.
  Letting no seat displace another while its edge answers relays froze this viewer for 3 s, and left no room for one whose edge answers only relays.
- A new standby at a full relay has no room for a tick and a round trip to the edge.

**Tests.** In `relay/tests/cluster/hoards.rs`: `collected_tickets_leave_the_room_for_a_second_failover` and `collected_tickets_leave_the_room_of_a_viewer_whose_edge_answers_only_relays`.
All of `relay/tests/cluster/seats.rs`, where the three `known_issue_` tests show what is left. `no_standby_gives_up_its_room_for_a_relay_that_is_overfull`, in `relay/src/admission/tests.rs`.
