# A camera took a wide uplink for a thin one, and sent no tiles

Reports: none; found while testing [the fix for a throttled ingest](a-camera-stayed-slow-after-a-throttled-ingest.md). It came with [the fix for thin uplinks](a-thin-uplink-froze-every-viewer.md).

**How it showed.** In `sim`, cameras on 20 Mbit/s sent only their base. Nobody froze for that, and saving kept up at the level that was sent.

| With a `top_mbps` of 4, but for the last row | With the bug | Before the fix for thin uplinks |
|---|---|---|
| No fault, 10 ms of jitter, 1% loss, packets handed over every 20 ms: only the base from 10 to 20 s | 5 runs of 100 | 0 |
| Unrecorded, 10 ms of jitter, a dip to 1.5 times the base: still slow 12 s later | 6 of 120, and one to the end, 47 s later | 0 |
| Unrecorded, a `top_mbps` of 4 or 8, the ingest throttled: still slow 12 s later | 6 of 100, for up to 32 s | Not measured |

With a `top_mbps` of 8, no start of 100 on such uplinks was slow.

**Cause.** At the start, the first packets' spacing makes the link seem thin: with `camera.ample_bases=0` no start of 100 was slow. The camera then stays so under the rules for thin uplinks:
with `camera.thin_bases=0` no start was slow either, and the worst dip was over in 4 s. By reading, a small base is nearly all single packets, which measure nothing, and without a backlog there is nothing to make a pair of.

**Tried.** Sending tiles under four times the base (`camera.tileless_bases=0`) does not help.

**Fix.** While its uplink seems thin and is idle, the camera sends the ingest a train of padding that should take 60 ms (`camera/probe.rs`). If that comes sooner, one of 150 ms follows, which 30 ms of jitter cannot hide.
The estimate rises to what that shows, and the next goes at once. Otherwise the wait doubles, from half a second to four. None goes while packets are lost, or a policer or another flow holds the trunk back.
In 1,200 runs in which a home was throttled for 4 s, 12 cameras were still slow 4 to 8 s later, and 132 before.

**Cost.** 1.5% of an uplink that is as thin as it seems, and up to 5% if it is jittery. A frame may wait behind a train. Freezes on such uplinks are no more frequent.

**Tests.** `a_camera_with_a_small_base_that_takes_a_wide_uplink_for_a_thin_one_soon_sends_tiles`, in `crates/lab/tests/uplink.rs`, and those of `probe.rs`.
