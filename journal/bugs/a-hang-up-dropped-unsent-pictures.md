# A hang-up dropped pictures that were not yet sent

**How it showed.** `a_camera_moves_at_the_end_of_a_long_group_of_pictures_without_a_loss` failed once in a whole run, with 89 of its 90 pictures. It had just been given pictures of 2.5 MB, and a check of every one.
The last picture was still missing 6 s later, and `dropped` was 0.

**What was tried.** Each row is ten or twelve copies of the test at once, on five or six cores.

| Variant | Failed |
|---|---|
| As it was | 6 of 12, and 6 of 10 |
| The ingest sends no RTMP acknowledgements | 0 of 10 |
| The camera hangs up only once the tiler has run out of pictures | 0 of 10 |

My first guess was that the front let its log go one frame early. Reading showed that a frame is claimed before its decoder can be called played out, and the second export ruled out a late save.

**Cause.** ffmpeg closes its socket with an acknowledgement unread. Linux then resets the connection, and drops what it had yet to send. No packet capture was taken: this rests on the two variants.

**What changed.** The test is about a move between tilers, so its camera now waits before it hangs up, and all 90 pictures are still demanded. The loss itself is open.
A reset in the middle of a message could be counted as a lost picture. Acknowledging only for senders that ask might prevent it, but some cameras may wait for acknowledgements, and none was at hand to try.

A second reader found the changed test as strict, and the cause likely but not proven: the two variants do not exclude that the ingest drops bytes which it has received when the reset comes.
