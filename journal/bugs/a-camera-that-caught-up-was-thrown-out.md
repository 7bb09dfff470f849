# A camera that caught up was thrown out

Reports: none; found while trying the limits on a camera against one that catches up.

**How it showed.** A camera with a base of 0.45 Mbit/s that caught up on a minute at ten times the pace was refused as `misbehaved`, which ended its take.

**Cause.** The limit on the base allowed four times the declared rate with a burst of 4 s, however little had come before.

**Fix.** A camera may also make up for what it has not sent to that relay in the last 80 s. **Cost.** A hostile one can save up for such a burst. Its mean rate is hardly higher.

**Test.** `a_camera_may_catch_up_at_any_pace_but_only_on_what_it_has_fallen_behind`.
