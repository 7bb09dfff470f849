# A region's cut split the stays of those who moved into it

**Found by.** an independent test of the core (core-18).

**How it showed.** The camera's region lost etcd and the other region for 40 s. Three viewers moved into it and watched on, and were billed as six, of whom three had timed out.

**Cause.** A stay waited only for relays that had reported it. Those went on reporting, and the one that now had the viewer could not.

**Fix.** While all of a call's homes owe a report, and for 15 s more, a stay without a farewell waits, up to the usual two minutes. A move to any other relay that cannot report is [waited for too](../events-on-two-disks.md#silence), by the catalog's heartbeats.

**Test.** `a_viewer_who_moves_into_the_cameras_region_while_that_is_cut_off_has_one_stay`, and `a_move_to_an_edge_that_cannot_report_is_no_new_stay`.
