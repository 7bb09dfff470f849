# Messages that were held up ended a camera's take

Reports: none; found while running fresh trials of relays that fail in part (10032000573, one of 3,000).

**How it showed.** An ingest's link flapped for 6 s. Just after it had healed, the camera stopped for good and gave up 220 frames, and every viewer froze.

**Cause.** The camera changed its ingest at each flap, and told both homes. Datagrams got through and kept the connection alive, while its stream stood still. Then 42 messages arrived at once, where a relay allows 40.
It refused the camera for misbehaving, which a camera takes as final.

**Fix.** That refusal now says that the camera may try again. It closes that connection and dials anew. One of 0.1.0 still stops. No larger burst would do, since a stream can stall for any time.

**Cost.** None for the limit: a hostile camera could always dial again. A true one is without that home for a handshake.

**Tests.** `a_camera_whose_messages_reach_its_homes_all_at_once_dials_them_again`, and the trial itself in `a_camera_goes_on_when_a_flapping_ingest_gets_its_messages_all_at_once`.
