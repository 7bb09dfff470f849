# Tiles outside the view outshone the focus too often

Reports: freeze-8, promises-8.

**How it showed.** On phones about 2% of still frames, and up to 4%, had a sharper tile outside the view than in the focus. Under a camera whose uplink swings it was up to 7%, on any screen.
The guard allows 1%. Nobody sees that tile.

**Cause.** Only the plan kept the order of sacrifice, and the plan does not know which frames will really go. A frame of the focus may not fit the link, or the camera may have left it out, while the tiles outside got theirs.
A narrow view is all focus, so any late or lost packet did the same. And a tile at its edge may be in the focus or outside by the time that it is shown.

**Fix.** While the view rests, the scheduler sends a tile outside it only in frames in which the whole focus has that level (`feed/plan/precedence.rs`). The tiles at a narrow view's edge go together or not at all.
A narrow view at rest gets nothing that is well outside it, unless the camera measures errors, where the focus's best tile counts.

| Frames that favour the focus, in `sim` | Before | After, on fresh seeds | Runs under 99% |
|---|---|---|---|
| Wandering phones on LTE | 98.1% | 99.6% | 12 of 12, then 0 of 24 |
| Phones with recorded heads and LTE, fixed camera | 97.6% | 99.3% | 3 of 3, then 1 of 12, at 98.98% |
| An uplink that swings between 4 and 40 Mbit/s | 97.5% | 99.75% | 9 of 12, then 0 of 12 |

**Cost.** About one point of turns in time on phones, and none on `swing`.

**What is left.** At 150 ms and 2% loss, phones get 98.8%. What is sent for a frame is chosen a third of a second before it is shown, so a tile that has just left the view still arrives, beside one of the focus
whose packet was lost too late to repair. Wider and narrower margins at the edge were no better. Treating faster views as resting gained 0.2 points, and cost 12 points of turns.

**Tests.** `on_phones_tiles_outside_the_view_outshine_the_focus_in_under_one_frame_of_a_hundred` and `tiles_outside_the_view_are_left_out_of_frames_for_which_the_camera_left_out_the_focus`
in `crates/lab/tests/freezes/sacrifice.rs`. `known_issue_far_phones_that_lose_many_packets_still_miss_the_order_of_sacrifice` there is expected to fail.
