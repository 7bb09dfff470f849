# Frames were confirmed in one zone while two were up

**Found by.** An independent test of the recording core (saved-18).

**How it showed.** A disk in zone b failed for 3 s. Half a minute later six cameras still had both homes in zone a, whose loss took the last saved frames of each take.

**Cause.** Nothing looked at zones when a frame was confirmed. The promise rested on the camera's choice of homes.

**Fix.** A home counts the frames of a pair in one zone only once a relay of another zone has synced them and their chains (`replication/zones.rs`). That holds while another zone of the region has a relay that is up and accepts frames. Otherwise two relays confirm, and `status` is not safe. Making the camera move instead would have stopped all saving for a camera that cannot reach the other zone.

**Test.** `homes_in_one_zone_confirm_only_what_a_second_zone_has`, `saving_goes_on_in_one_zone_while_the_other_is_full_and_is_not_called_safe`.

**Cost.** With both homes in one zone, confirmation waits for the third copy. When one of only two zones fails, it waits until one of that zone's relays has timed out and no other is heard. Waiting for all of them paused saving for 3.9 s.

**What was left.** A later test of the core (core-10) cut one home off from zone b, which the camera could not reach either. That home waived the second zone for good, by its own view. Now its own timeout counts for 10 s, and after that a relay is up if the catalog says so or if it is heard (`a_home_that_is_cut_off_from_the_second_zone_does_not_do_without_it`). Those 10 s stayed open at first, since one home cannot tell a cut link from a dead zone. Now each recorder's heartbeat says whether it hears another zone that accepts frames, and a home does without that zone only if neither home hears it. The word lapses after 750 ms, half the timeout, so a zone's real death costs no more than before.

A zone that neither home nor the camera reaches looks dead until the catalog shows otherwise, which takes longer than the 2 s for which saving may pause. The same holds for a zone that has lost etcd, once its members' leases have lapsed.
