# The judge took right refusals for wrong ones

**Found by.** The simulator's tests of a flash crowd and of a full cluster with zones (K19), and a review of eased tests (E11).

**How it showed.** `sim` and `bench` failed `join`, and `saving` for a refused camera, where relays lacked CPU or kept room for the loss of a zone. The overload trials went the other way, and excused every refused camera.

**Cause.** The judge knew only of egress, and of one relay's loss.

**Fix.** `judge/room.rs` says when the cluster is full, for both guards and for the trials. It applies the same 60% to the relays that a zone's loss would leave, and to their cores. It counts seated viewers and admitted cameras at their measured costs. Measured busy time was not used, since a core that is full of tiles still has room, and would have excused needless refusals. So a `bench` on slow or shared cores must state their `core_speed`. The flash crowd now passes. The small cluster with zones was expected to pass too, and does not: it refuses when the bases take 43% of what would be left. The limit was not lowered for it, and it is now a known issue of its own.

**Test.** `room_is_kept_for_a_zone_and_cores_count_only_where_work_takes_time`, `a_camera_that_is_refused_fails_saving_unless_the_cluster_is_full`, `nobody_in_a_flash_crowd_is_refused_needlessly`.
