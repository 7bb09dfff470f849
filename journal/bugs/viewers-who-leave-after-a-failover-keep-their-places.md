# A call was full for half a minute after its viewers had left

**Found by.** An independent test of the live path (edge-3).

**How it showed.** A relay of a call with `max_viewers` died. Its viewers watched on elsewhere and left in good order, and newcomers were refused for 30 s.

**Cause.** What a silent relay last said of a seat stands for 30 s, since it may only be cut off. A home was never told that a viewer had said farewell.

**Fix.** In a call with a limit, the edge reports a farewell. The word of a relay that is silent then does not count, until that relay is heard again.

Forgetting the silent relay's word would have been simpler. But its link may recover, and it repeats nothing that has not changed.

**Cost.** If a viewer closes one window while another of its windows is beyond a partition, its place is free although it still watches.

**Test.** `a_farewell_frees_a_place_whatever_a_dead_relay_last_said_of_it` in `relay/tests/cluster/caps.rs`.
