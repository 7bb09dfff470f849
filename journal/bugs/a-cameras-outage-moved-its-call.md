# A camera's own outage moved its call to another region

**Found by.** An independent test of the live core (live-1).

**How it showed.** After 35 s without their uplinks, 6 to 10 of 30 cameras had a home in another region, stayed there, and saved their recordings there.

**Cause.** A camera that hears nobody tries all candidates in turn, and took the first that answered. Nothing moved it back. It could not even tell that it was away, since each relay lists its own region as near.

**Fix.** If even a far relay leaves a dial unanswered, the camera takes its own uplink to be out. At the first answer it drops its far attempts, and gives its region 2 s, as at the start of a take. It also remembers the region that it first dialled (`camera/search/region.rs`). While a home is elsewhere it tries that region, by the mechanism that spreads homes over zones, and moves first the second home and then the ingest. Frames that were saved elsewhere meanwhile stay there, so a short outage or a rolling restart can still leave a few seconds in another region.

**Test.** `a_camera_never_leaves_its_region_for_an_outage_of_its_own`, `a_camera_returns_to_its_region_when_that_is_back`. The reproduction then moved no camera and no byte in one run. In three more, on an overloaded machine, 7 to 17 cameras were away at the end. The two whose logs were kept show near relays that kept falling silent or draining as slow.

**Cost.** If a far relay answers first after an outage, the return takes one more handshake. A camera that is away dials its region up to twice a second, and its return is a change of ingest.

**What is left.** Three later runs on busy cores moved no camera and no byte, one of them with outages of 0.7 to 4 s. By the code, a camera does not return for five minutes to a relay that it has left for holding saving up, and the wait between returns doubles. That may be why cameras stayed away from overloaded relays.
