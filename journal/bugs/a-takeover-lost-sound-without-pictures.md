# A takeover lost sound that had no picture beside it

**Found by.** An independent test of the connectors and the pool (feed-9).

**How it showed.** A tiler died while its camera sent sound and no pictures. From 0.1 to 0.8 s of sound was missing between its take and its standby's.

**Cause.** A stretch without pictures was a backlog only if it had over 1.5 s of sound. That margin is meant for a stream's end, where sound may outlast the last picture.

**Fix.** Within a stream, three quarters of a frame are enough. Less than that is still lost, which at 2 frames/s is up to 0.4 s.

**Test.** `sound_without_pictures_is_lent_again_if_a_takeover_has_passed_over_it`.
