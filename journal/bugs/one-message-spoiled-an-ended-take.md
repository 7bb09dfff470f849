# One message spoiled a take that had ended

Reports: recording-12, access-5.

**How it showed.** A camera sent `save` for an earlier take of its call, with a million saved frames. Every `fetch` then reported
lost frames, for good.

**Cause.** A recorder merged any camera's manifest into any take of its call, and manifests only grow.

**Fix.** Only [the take's owner](another-camera-replaced-a-takes-frames.md) is heard. Of a camera's manifest a relay takes the fields
that are a camera's to say, and writes the others itself. A camera can still spoil a take of its own, which `--take` leaves out.

**Test.** `one_message_from_another_camera_cannot_spoil_a_take`.
