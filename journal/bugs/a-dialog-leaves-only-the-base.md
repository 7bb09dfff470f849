# A viewer of the camera's own stream had only the base until the next keyframe

**Found by.** An independent test of WHIP (whip-11).

**How it showed.** After a dialog had stopped the page for over 60 frames, it showed only the base.

**Cause.** No pictures are decoded while the page draws none, and units are dropped after 60 frames. That broke the stream's chain without counting as a missed frame, so the relay went on sending it in place of tiles.

**Fix.** A decoder that loses a unit which it needs gives the stream up, as after a shorter stop. The viewer then has tiles, and tries the stream again after a minute.

**Test.** `the camera's own stream is given up when the page has stood still for too long to follow it`.
