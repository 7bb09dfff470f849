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

The test's camera was then made to wait before it hung up (b64cc85f), and the cause stayed unproven for a while.

**Cause.** The ingest acknowledged every 2.5 MB. A sender closes its socket once its system has taken the last bytes, which may be megabytes before they have left.
If an acknowledgement is unread then, or comes later, Linux resets the connection and drops the rest. The sender exits with 0.

Each row is two pushes of 90 pictures of 100 kB, as fast as a link of 40 Mbit/s allows. In a second series a firewall counted the senders' resets: before the fix each push had some, and after it none had.
The kernel's own counters of aborts proved nothing, since other connections raised them too.

| Sender | Pictures before | After |
|---|---|---|
| ffmpeg | 80 and 81 | 90 and 90 |
| GStreamer's `rtmp2sink` | 58 and 58 | 90 and 90 |
| GStreamer's `rtmpsink`, which is librtmp | 54 and 66 | 90 and 90 |

So it was no rare race, and needed only an uplink that is behind. The ingest itself drops nothing at a reset: a test reads all that had arrived before one.

| Option | Outcome |
|---|---|
| Read faster | Not built. The bytes wait for the link, not for the ingest |
| Acknowledge only while the socket is empty | Not built. On a thin link it is empty between any two packets |
| **Acknowledge only a sender that names a window (RTMP 5.4.4), and offer a bandwidth of 2 GiB** | Chosen. A sender that answers the offer with a window, as the protocol asks, is then acknowledged that rarely |

**What is left.** A sender that names a small window and hangs up early can still lose its end, and so can one whose link dies. Its goodbye is lost with the pictures, so
every connection that ends without one is named in the log and in `problem`. A sender that waits for acknowledgements without having asked for them would stop after 2 GiB. None is known, and no hardware camera was tried.

**Tests.** `a_camera_moves_at_the_end_of_a_long_group_of_pictures_without_a_loss` hangs up at once again. `a_camera_is_acknowledged_only_if_it_asks` and
`a_connection_that_ends_without_a_goodbye_is_named_and_all_that_came_is_read` are new.
