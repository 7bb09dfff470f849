# One viewer kept every newcomer out by asking to move

Reports: access-11.

**How it showed.** While one named viewer kept sending `move`, an empty call was full.

**Cause.** Each request for an edge reserves a viewer's egress for 1.5 s. The limits were for a connection and for a shard, and connections are free.

**Fix.** A shard limits moves by viewer, across connections: one for an edge in 1.5 s, or one for a standby in 0.3 s, with a burst of 3 s. That is checked before the shard's own allowance is spent.

**Test.** `one_viewer_that_keeps_asking_to_move_keeps_no_newcomer_out`, in `relay/tests/cluster/tickets.rs`.
