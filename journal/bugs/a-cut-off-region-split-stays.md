# A region's cut split the stays of those who moved into it

**Found by.** an independent test of the core (core-18).

**How it showed.** The camera's region lost etcd and the other region for 40 s. Three viewers moved into it and watched on, and were billed as six, of whom three had timed out.

**Cause.** A stay waited only for relays that had reported it. Those went on reporting, and the one that now had the viewer could not.

**Fix.** While all of a call's homes owe a report, and for 15 s more, a stay without a farewell waits, up to the usual two minutes. **Still open:** a move to another relay that cannot report, while a home can. An idle relay owes no report, so its silence shows nothing. The bill's seconds are right all the same.

**Test.** `a_viewer_who_moves_into_the_cameras_region_while_that_is_cut_off_has_one_stay`, and the known issue beside it.
