# Another camera added to a take that only the archive knew

Reports: archive-4.

**How it showed.** After the relays had been replaced, a camera reused an archived take's number. Its frames took the place of 246 of 261.

**Cause.** The archive did not know whose a take is. Refusing to overwrite ([the store's part](archive-objects-overwritten.md)) is not enough: later frames, and manifests, have new names.

**Fix.** Before a relay stores a manifest it reads the take's others, and again before the frames follow. If they have
[another owner](another-camera-replaced-a-takes-frames.md) it stores nothing, keeps its frames, and learns of the rival. Readers do not
ask for a take's frames where a rival's are.

**Cost.** The take's manifests are listed and read twice with its first object, and with its last.

**Tests.** `another_camera_adds_nothing_to_a_take_that_only_the_archive_knows`, and on the store
`no_frame_is_replaced_whatever_the_bounds_and_no_other_camera_adds_any`.
