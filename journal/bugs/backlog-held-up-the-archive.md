# A backlog kept all newer frames out of the archive

**Found by.** An independent test of the recording core (saved-11).

**How it showed.** After an outage of a thin uplink, the archive lacked all of the last 37 s.

**Cause.** A stretch was uploaded only if it ended before the camera's oldest unsaved frame.

**Fix.** Any stretch whose frames are all saved or settled is uploaded. Frames are still dropped only before the backlog.

**Test.** `a_saved_stretch_beyond_a_backlog_is_uploaded`.
