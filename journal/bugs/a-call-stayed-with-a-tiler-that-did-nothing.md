# A call stayed with a tiler that did nothing

**Found by.** A review of the known issues (K50).

**How it showed.** A call without a standby stayed for good with a tiler that reached no relay. One with a standby stood still for 10 s if its decoder hung.

**Cause.** A front judged a tiler by whether it spoke, and had nobody to compare it with unless the call had a standby.

**Fix.** Any call gets a standby once no relay has answered its tiler for 2 s, and [the rule for those](../standby-tiler.md#a-tiler-without-relays) does the rest. Tilers and standbys also say how far they have decoded, and one that stands for 3 s while its standby goes on is given up.

**Cost.** While all relays are down, spare cores decode standbys. Without a standby a hung decoder still takes its 10 s, since nothing tells it from a stream that gives no pictures.

**Test.** `a_call_without_a_standby_leaves_such_a_tiler_too` and `a_tiler_is_stuck_only_if_it_gives_no_frame_while_its_standby_does`. The tests that build a backlog at a tiler without relays now keep their calls there with `ingest.stranded_patience`.
