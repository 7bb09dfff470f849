# Rough uplinks freeze viewers

Reports: none; found while testing [the fix for a throttled ingest](a-throttled-ingest-freezes-its-viewers.md). **Open,** though [far rarer since](../overdue-base.md#cameras).

**How it shows.** With no relay failing, on uplinks of 5 to 80 Mbit/s, viewers froze in 2 runs of 150 with jitter, batches and reordering, and in 4 of 150 with 5 to 15% of loss.
Three of those links were then run on other seeds. Release 0.1.0 freezes on all of them too.

| Uplink, with 15 frames a second | Runs with a freeze in 0.1.0 | Now |
|---|---|---|
| 8 times the base, 140 ms away, 30 ms of jitter, batches of 40 ms | 20 of 48 | 9 of 48 |
| 20 times, 90 ms away, the same jitter and batches, 10% reordered, a buffer of 60 ms | 14 of 548 | 23 of 548 |
| 10 times, 90 ms away, 15% lost in bursts of five | 34 of 248 | 49 of 248 |

The last two may have become worse, though differences of that size can be chance.

**Causes.**

- *At the start.* The train that tests the first guess takes 20 ms on the first link, so one batch can hide it. The guess of 116 Mbit/s then stands on a link of 8, and tiles overflow the buffer just after the first picture.
  Both copies of the base are lost. That freezes a viewer in 12 starts of 300. A train that outlasts a batch should help, but would delay every camera's tiles.
- *Heavy loss.* The estimate of the uplink dips, in one trace from 5 to 1.1 Mbit/s for a moment. Under eight times the base the uplink counts as thin, and the second home's copy gives way just when it is needed.
  With `thin_bases` at 0, 28 runs of 200 freeze and not 41, against 31 in 0.1.0. That is no fix, since thin uplinks need the rule. The lead is to call an uplink thin only once the estimate has stayed low.
  Neither leaving a starved ingest nor trying the other home is the cause: without them 45 and 41 runs freeze.
- *Jitter and reordering.* Not found. In one trace the estimate rose to 24 Mbit/s on a link of 20, the buffer was full, and one frame of the base came 0.75 s late to every viewer. No home changed.

**Tried, and not kept.** Each row has the same fresh seeds on both sides.

| Link | Change | Runs with a freeze |
|---|---|---|
| Batches, at the start | The estimate may grow only from eight times the base, or from what the first train showed | 20 to 21 of 300 |
| | A first train that came mostly in one batch shows eight times the base | 20 to 24 of 300 |
| | It shows four times the base | 20 to 12 of 300, and 48 to 24 of 600 others |
| 15% lost in bursts | An uplink is thin only once its estimate has been low for 500 ms | 40 to 36 of 150 |
| | The same, only while over 5% is lost | 40 to 31 of 150, and the longest 1.8 s for 1.4 |
| Jitter and reordering | The estimate may exceed its peak by a fifth, not a half | 9 to 6 of 150 |
| | 70 ms of waiting for a packet that was overtaken, not 30 | 9 to 7 of 150, with a tenth more stall |

Only the third is beyond chance. It leaves half of the freezes, and starts every camera whose packets come in batches as on a thin uplink.
In 60 runs on wider jittery uplinks that cost one pause in saving of over 2 s, and little else. It has not been through the random trials or the other tests.

**Changes of home.** On these links a camera that is recorded at the level that fits changes homes about once in a run of 20 s. Half to three quarters of that is [the one try of the other home](the-camera-stayed-with-a-slow-home.md)
after 15 s, which a steady uplink does not repeat. Without it, the changes in a run fall from 0.86 to 0.43 with jitter, and from 0.60 to 0.16 behind a policer, and as many runs freeze.
With jitter, most of the rest replace a home that seems stuck or slow while newer frames are being saved: on a full uplink, frames that must be sent again wait behind the tiles.

**Tests.** The three `known_issue_*` tests that use `assert_nobody_freezes`, in `crates/lab/tests/uplink.rs`.

**Later.** With jitter it is far rarer, and with runs of losses half as common (`a_camera_keeps_to_what_passes_a_buffer_that_jitter_hides`, `a_camera_seldom_changes_homes_for_its_own_uplinks_losses`).
[Full uplinks and overflowing buffers](../full-uplinks-and-buffers.md#jitter-as-long-as-the-buffer) has the causes, the changes and their figures.
