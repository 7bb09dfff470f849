# Retention erased what a cut-off region was recording

**Found by.** An independent test of the core with several regions (core-17).

**How it showed.** A region and its camera were cut off from etcd, and went on recording onto three disks. The other region sealed the take and expired it. When the cut ended, the tombstone erased all of it.

**Cause.** A camera lets go of frames once two disks have them. The catalog took the silence of those disks for the camera's.

**Fix.** A take that its camera has not ended does not expire while one of its holders and any second relay are unheard. The expiry fails, and names the relay. One silent relay holds nothing up, since a camera keeps what only one has.

**Test.** `nothing_expires_that_relays_may_be_recording_behind_a_cut`.

**Cost.** Such a take is kept past its time until the relays return or are given up.

**A regression.** Each call's listing then waited 3 s for a dead holder, so twelve calls took 36 s (fixes-19). It no longer asks those that the catalog has as down. The test is `an_expiry_does_not_wait_for_a_holder_that_the_catalog_knows_to_be_down`.
