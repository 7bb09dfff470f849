# A viewer who entered by a draining relay was placed in the camera's region

**Found by.** An independent test of the live core (live-12).

**How it showed.** Two to four of eight viewers had both relays in the other region for good, while relays of their own were idle.

**Cause.** A home linked with a region's relays only once the call had viewers there. It knew only the relay that the first viewer had dialled, and went far if that could not serve.

**Fix.** If no relay that it knows in a newcomer's region is free, the home dials others there, and waits up to 300 ms for them. That is as long as the asking relay can be kept waiting. So a region whose handshakes take longer can still have its first viewer placed far. Those who follow find the links open.

**Test.** `the_first_viewer_of_a_region_stays_there_though_it_dials_a_draining_relay`.

**Cost.** That viewer waits up to 300 ms longer.
