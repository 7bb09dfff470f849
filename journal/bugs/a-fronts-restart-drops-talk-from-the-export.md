# A front's restart dropped saved talk from the export

**Found by.** An independent test of voices, tours and WebSockets (clients-11).

**How it showed.** A front crashed and was started again while its camera was away for 8 s. The MP4 lacked 8.4 s of talk that the tiler had saved.

**Cause.** The front recorded a backlog of five frames, which overlapped the end of the tiler's take. An export makes no still between takes that overlap. It then forgot where the first take's voices ended, and cut them off at the take after next.

**Fix.** The end of the voices is kept from take to take until the file has made room for them.

**Test.** `talk_after_a_streams_last_picture_is_kept_although_another_take_has_that_picture_too`.
