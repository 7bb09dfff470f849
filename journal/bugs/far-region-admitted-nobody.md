# A far region admitted nobody

Found by an independent test of the live core (live-9).

**How it showed.** With a round trip of 420 ms between two regions, viewers in one waited for ever for a camera in the other.

**Cause.** A relay gave up a request for admission after 400 ms, whatever the distance. The viewer itself gave a relay only 500 ms.

**Fix.** A newcomer's request also gets the round trip to a home in another region, as the link's opening measured it. A viewer that has found two relays slow gives the next ones up to 1.5 s.
Requests of admitted viewers keep their timeout, since any relay can answer those.

**Test.** `viewers_are_admitted_in_a_region_that_is_very_far_from_the_cameras`, in `crates/lab/tests/survival.rs`.
