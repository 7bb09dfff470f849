# Two drains cut a camera off

An independent test of the camera's side found it (camera-17). The camera was told that the server was too busy.

**Cause.** A tiler refused a stream that it had offered to let go.

**Fix.** It takes it back while its call still runs.

**Test.** `a_draining_tiler_takes_back_a_stream_that_no_other_has_taken`
