# A call that was ended lost up to its last 1.5 s

**Found by.** an independent test of the recording core under load, as a lead (push-335), and then as core-20 and clients-23.

**How it showed.** An RTMP push exited with 0, and the call was ended 2 s later. Its recording lacked the last 19 of 585 pictures, and `dropped` was 0. Ctrl-C did the same to `publish`.

**Cause.** A take that was stopped played its backlog only if that was long enough for viewers to jump over, and a log was erased unless over 1.5 s of it were left.

**Fix.** A recorded take that is stopped plays all that has arrived. [The account](../what-becomes-of-a-picture.md) keeps the log if any picture still waits.

**Test.** `a_call_that_is_ended_just_behind_its_camera_saves_every_picture`, `a_recorded_take_that_is_stopped_has_every_picture_that_had_arrived`.

**Cost.** A stop takes up to half a second longer.
