# Two drains cut a camera off

An independent test of the camera's side found it (camera-17). The camera was told that the server was too busy.

**Cause.** A tiler refused a stream that it had offered to let go. Taking it back only while its call still ran left a race, since the tiler may have exited by then.

**Fix.** Before it ends the stream, the front opens a second connection, which it keeps until another tiler has accepted. Meanwhile the old one stays, for up to 30 s, and takes the stream back. Keeping the stream's own connection open would have stalled fronts of the last release.

**Test.** `a_draining_tiler_takes_back_a_stream_that_no_other_has_taken`, `a_draining_tiler_that_is_held_stays_and_takes_back_a_call_that_it_has_ended`
