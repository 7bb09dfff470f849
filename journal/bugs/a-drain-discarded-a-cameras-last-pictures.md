# A drain discarded a camera's last pictures, and reported success

Reports: none; found while pushing odd streams at the fix of ingest-8.

**How it showed.** A camera that did not look for the refusal at once had 8 more pictures taken by its socket than were recorded, and the drain exited with 0.

**Cause.** After the cut, RTMP was read for 20 ms. What came later was read only to be thrown away, so that the camera would get the reason. SRT took nothing that was still on its way.
And at any time, an acknowledgement that could not be sent to a camera that had hung up ended the connection, with its last bytes unread.

**Fix.** A drain first tells the camera, and passes on what comes until that hangs up. After 2 s or 16 MiB it shuts the socket both ways: Linux then resets the connection at any new byte, and still gives those that it had acknowledged.
If even those cannot all be read, the drain fails. SRT sends its shutdown and takes packets for another second. A failed write no longer ends the reading.
The cost: a drain can take 2 s longer. What a camera has written and has not yet sent when it hangs up never arrives.

**Test.** `a_drain_takes_what_a_camera_sends_until_it_knows`, in `crates/ingest/src/rtmp/tests.rs` and `srt/tests.rs`, and `what_a_camera_sent_before_it_hung_up_is_read_though_it_cannot_be_acknowledged`, in the first.
