# A camera takes a wide uplink for a thin one, and sends no tiles

Reports: none; found while testing [the fix for a throttled ingest](bug-a-camera-stayed-slow-after-a-throttled-ingest.md). It came with [the fix for thin uplinks](bug-a-thin-uplink-froze-every-viewer.md).

**This is still open.**

**How it showed.** In `sim`, cameras on 20 Mbit/s sent only their base. Nobody froze for that, and saving kept up at the level that was sent.

| With a `top_mbps` of 4, but for the last row | Now | Before the fix for thin uplinks |
|---|---|---|
| No fault, 10 ms of jitter, 1% loss, packets handed over every 20 ms: only the base from 10 to 20 s | 5 runs of 100 | 0 |
| Unrecorded, 10 ms of jitter, a dip to 1.5 times the base: still slow 12 s later | 6 of 120, and one to the end, 47 s later | 0 |
| Unrecorded, a `top_mbps` of 4 or 8, the ingest throttled: still slow 12 s later | 6 of 100, for up to 32 s | Not measured |

With a `top_mbps` of 8, no start of 100 on such uplinks was slow.

**Cause.** At the start, the first packets' spacing makes the link seem thin: with `camera.ample_bases=0` no start of 100 was slow. The camera then stays so under the rules for thin uplinks:
with `camera.thin_bases=0` no start was slow either, and the worst dip was over in 4 s. By reading, a small base is nearly all single packets, which measure nothing, and without a backlog there is nothing to make a pair of.

**Tried.** Sending tiles under four times the base (`camera.tileless_bases=0`) does not help. Not tried: a pair of padded packets every second or so while no tiles are sent, and asking more of the first packets before they are believed.

**Test.** `known_issue_a_camera_with_a_small_base_can_take_a_wide_uplink_for_a_thin_one_and_send_no_tiles`, in `crates/lab/tests/uplink.rs`, is expected to fail.
