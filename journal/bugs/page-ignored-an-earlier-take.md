# An open page ignored a camera whose calendar was behind

Reports: player-10.

**How it showed.** After relays and camera had restarted, new windows were live and the old one stayed `reconnecting`.

**Cause.** A viewer followed only takes with a higher number, and a take's number is its camera's calendar.

**Fix.** It follows any take that all its relays have sent live for 3 s, while it had no picture. Those frames are being captured now, so the picture
does not go back in time. One relay that remembers the take it left cannot bring that back, though [its camera can](returning-camera-was-ignored.md).

**Test.** In `crates/relay/tests/cluster/`: `a_viewer_follows_a_camera_whose_calendar_is_behind_once_all_relays_have_restarted`; and `a_viewer_goes_back_to_no_earlier_take_that_has_no_camera` for the other side.
