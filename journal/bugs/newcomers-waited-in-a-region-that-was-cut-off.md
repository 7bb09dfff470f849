# Newcomers waited for a live camera in a region that was cut off

**Found by.** The work on [losing zones and regions](../losing-zones-and-regions.md).

**How it showed.** A newcomer was told to wait for the camera for as long as its region's relays were cut off from the camera's, although its own path there was sound.

**Cause.** A relay took the silence of another region to mean that the call had no camera. Only viewers who were already in had been told of relays elsewhere.

**Fix.** Once the homes in another region, or all relays that it asks there, have been silent for 1.5 s, a relay sends `fallbacks` with each `waiting` (`router/reach/regions.rs`). The newcomer gives them every other dial, for as long as it is told of them (`dialer/referrals.rs`). Naming them always was rejected, since those who wait for a camera would drift into other regions.

**Test.** `newcomers_in_a_region_that_is_cut_off_find_the_camera_in_another` and `newcomers_who_wait_for_a_camera_stay_in_their_region_once_a_cut_is_mended`.

**Cost.** The newcomer is still told to wait for some seconds, and then stays in the region that admitted it. A page on HTTPS follows only referrals to relays with certified names, since it cannot probe others, and a browser punishes dials that fail.
