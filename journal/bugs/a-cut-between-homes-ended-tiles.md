# A cut between the two homes ended all tiles below the second

**Found by.** An independent test of the live core (live-4).

**How it showed.** For as long as the cut lasted, the second home's viewers had only the base, although both homes reached all other relays.

**Cause.** A home takes tiles only from the other home, and told the camera of trouble only if no relay at all answered.

**Fix.** A home that misses the other, and no third relay, says `partitioned` to the camera, which replaces it. The second does so after 750 ms. The ingest waits 3 s, and so acts only on a one-way cut. The former home is then an ordinary edge, with its detour. A first form did this at any cut between the homes, and failed `the_camera_carries_a_removal_across_a_cut_between_its_homes`: when relays split into two groups, a home in each is all that brings the base and the guide's decisions to both. There [the camera sends tiles to both](a-split-left-one-side-without-tiles.md).

**Test.** `a_camera_replaces_a_home_that_is_cut_off_from_only_the_other`.
