# Tickets that were collected took the room for a failover

Reports: none; left by the fix of relay-11.

**How it showed.** Sixty tickets of a shared link filled the relay where a viewer had its standby. When its edge died, that relay would not feed it.

**Cause.** Only admission counted the room for standbys. A feed that started on a ticket was given whatever was free, and kept it.

**Fix.** A feed or a standby has a *claim* once it has been counted for 500 ms while all still fitted with any one edge lost (`relay/src/claim.rs`). Any other feed borrows its room, and is stopped when
a standby with a claim takes over. A claim is given up only while all fits, and passes to its viewer's next connection on that shard, or a burst of such feeds would cause a false alarm, and that would cost a viewer its room.
Holding the room empty instead would have frozen honest viewers for the sake of a failure that had not happened.
Standbys of different edges share their room, so collected tickets could pose as those of an edge that lives. A relay that is short of room therefore pings the edge that a viewer has left
(`router/inquiry.rs`). If that answers, the viewer only borrows, and [displaces nobody](collected-tickets-displaced-viewers.md).

**Cost.** A link and up to 20 pings to that edge, from a relay that has no room for another failure. When more relays are lost than admission allows for, those who freeze may be ones who were watching.

**What that left.** A viewer that came to a relay after the collected tickets had filled it had no claim. [Its edge now vouches for it](collected-tickets-took-the-room-for-a-second-failover.md).

**Tests.** In `relay/tests/cluster/hoards.rs`: `tickets_collected_with_a_shared_link_leave_the_room_for_a_failover`,
`collected_tickets_that_pose_as_standbys_of_other_edges_leave_the_room_for_a_failover` and `the_false_alarm_that_a_burst_of_collected_tickets_causes_costs_a_viewer_no_room`.
