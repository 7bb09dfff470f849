# A silent camera held up its front's drain

**Found by.** An independent test of the connectors and the pool (feed-11).

**How it showed.** A camera had gone without closing its connection. Its front's drain had not ended after two minutes.

**Cause.** Every open connection that was passed on counted as sending.

**Fix.** One that has brought nothing for 2 s does not, as at a tiler.

**Test.** `a_silent_camera_does_not_hold_up_its_fronts_drain`.
