# A tiler that woke put out its successor

**Found by.** An independent test of the clients (clients-32).

**How it showed.** A tiler paused for 3 s just as a camera connected. Another went live, and when the first woke the camera was told that a newer connection had taken over.

**Cause.** A take is numbered by when its stream last brought bytes. The woken tiler had just read its socket, so its take was the later.

**Fix.** A tiler that has given its front no word for most of a second dates the stream by its last word before that, until the front has gone on sending for 2 s. Waiting to see the link break would have raced with the decoder.

**Test.** `a_tiler_that_has_paused_before_its_first_take_does_not_put_out_the_next`.
