# A camera stayed slow for good after its ingest had been throttled

Reports: none; found by the outside check. It came with [the fix for thin uplinks](a-thin-uplink-froze-every-viewer.md).

**How it showed.** An ingest was throttled for 2 s. Its camera, on 20 Mbit/s, then sent 0.4 through other relays: no tiles, and saving fell ever further behind. When the next ingest's sending was throttled,
all ten viewers froze for 2.3 to 2.8 s, since the second home's copy of the base was giving way as on a thin uplink. In `sim` the camera stayed slow for over 7 s in 13 runs of 90, and in most of those to the end.

**Cause.** The camera took the throttle for its own uplink, and gave that estimate to the next home. On a thin uplink it sends pairs of packets, which alone measure the link, only when idle, and only of the base.
A recording's backlog kept it from ever being idle.

**Fix.** When a packet arrives much sooner than the estimate allows, the ingest's trunk may send a whole burst, of anything. The camera was then back within 3 s in all of 120 runs.

That did not mend [a freeze while an ingest is throttled](a-throttled-ingest-freezes-its-viewers.md).

**Cost.** None on an uplink that is as thin as it seems. A camera with no backlog found its rate no faster than before, and [now sends padding for that](a-camera-takes-a-wide-uplink-for-a-thin-one.md).

**Test.** `a_camera_finds_its_wide_uplink_again_after_its_ingest_was_throttled`, in `crates/lab/tests/recording.rs`.
