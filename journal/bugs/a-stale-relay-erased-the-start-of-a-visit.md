# A relay that had missed an opening had the start of a visit erased

**Found by.** A reading of the fix of [a sleep that erased a visit](a-sleep-erased-a-spooled-visit.md), and then its test.

**How it showed.** A relay that was cut off from the catalog told a camera for how long its call had been ended. A camera erases a younger stream of up to 3 s for that, although the call may have been opened again.

**Cause.** One relay's memory of an end was taken as proof that the end still stood.

**Fix.** A relay asks the catalog before it welcomes the camera of an ended call, and dates the end only if the catalog has answered since that camera came, or [its copy and other relays uphold it](a-closed-call-was-recorded-during-an-outage.md). Otherwise the camera is refused without a date, and its frames are saved.

**Cost.** At a relay that reaches neither the catalog nor another relay, each dial of an ended call saves its half second.

**Test.** `a_relay_dates_an_end_for_a_camera_only_if_the_catalog_has_just_upheld_it`.
