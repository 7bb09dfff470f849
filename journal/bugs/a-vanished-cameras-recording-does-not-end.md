# A vanished camera's recording did not end for six minutes

**Found by.** An independent test of suspected losses and wrong answers (leads-2).

**How it showed.** An RTMP camera vanished without closing its connection. Its recording ended after 381 s in place of 75, and was `whole` after 980.

**Cause.** The open connection keeps its log for 15 minutes, and any log in a spool counted as input that was yet to be saved.

**Fix.** A log does not count once its camera has been silent for a minute, and takes have kept all but its last moment. It counts again as soon as the camera sends.

**Cost.** The few pictures that a decoder holds until its stream ends stay in the log while the connection is open, although the recording is `whole`. Getting them out would take ending the decoder, and beginning another if the camera returns.
A test later showed that a stream without B-frames or sound leaves none there, and one with B-frames two (`known_issue_the_last_pictures_of_a_vanished_camera_wait_in_its_decoder`).
Two cures were worked out, and neither was built. A decoder that is ended gives a picture that is shown after B-frames which have yet to come, so those would be lost if the camera returned. And a backlog of the last pictures would have them recorded twice, in two recordings.

**Test.** `a_log_is_at_rest_once_its_camera_has_long_been_silent_and_its_pictures_are_saved`.
