# A deleted recording's speech and last picture came back

**Found by.** An independent test of the clients and connectors (clients-19).

**How it showed.** A camera stopped, the guide talked on, and the recording was deleted. When the call ended, a new recording had that talk beside the last picture.

**Cause.** Voices wait in memory for a frame, and a deletion dropped only frames. The stills that end a take then carried them.

**Fix.** A deletion also empties the inbox, the queue and the log of voices. Until the camera gives another picture, stills are grey, so what is said after the deletion is still recorded.

**Test.** `a_deletion_takes_the_waiting_voices_and_the_last_picture_out_of_the_stills`.
