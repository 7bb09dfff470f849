# A goodbye brought a stopped camera back

**Found by.** An independent test of the clients and connectors (clients-17).

**How it showed.** A camera stopped for good, and the guide spoke for 2 s more. 75 s later came `camera.returned`, and `call.ended` was dated then.

**Cause.** The stills that carry the last voices are frames like any other, and a home called the camera live when its frame number grew.

**Fix.** Those stills have the capture time of the last picture, and a home goes by capture times. Sending them only as a backlog would not have helped, since relays cache those units too.

**Test.** `the_stills_that_end_a_take_are_no_return_of_its_camera`, and the capture times in `a_deletion_takes_the_waiting_voices_and_the_last_picture_out_of_the_stills`.
