# A lost tiler took with it all that it had not saved

**Found by.** an independent test of the known bugs (known-20).

**How it showed.** A tiler was without relays for 8 s, died and stayed away. The export lacked 107 pictures, although the front had the camera throughout.

**Cause.** The front forgot what a tiler had taken, and not what it had saved.

**Fix.** A tiler tells its front the time of the stream's oldest picture that is not on two relays. The front keeps the stream from the keyframe before that, and gives it to the next tiler if this one stops answering. It still forgets a stream whose camera has left, since the link ends with the stream. Keeping the link open would have a draining front wait for another machine's relays, and was not tried.

**Test.** `a_tiler_that_is_lost_with_its_spool_costs_no_picture`.

**Cost.** While nothing is saved, a front keeps up to 128 MiB for each camera and 1 GiB in all. After such a failure viewers see those older pictures for a second or two, until they jump to the present.
