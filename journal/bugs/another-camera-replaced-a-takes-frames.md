# Another camera replaced a take's frames

Reports: recording-2, access-1.

**How it showed.** A token that may only publish named a finished take's number, and saved to two relays that held nothing of it.
`fetch` returned 48 of 120 frames replaced and 60 added, and `verify` called that intact.

**Cause.** A recorder checked only the call, and a number proves nothing: every viewer is told it. Readers took holders in turn, and
ignored copies that differed. A shard likewise took any camera with the running take's number for that take's camera.

**Fix.** A camera makes a secret for each take, and relays keep its hash as the manifest's `owner`. They refuse any other camera, on
the recorder's port and on the live path. A take from before has no owner, and accepts no camera.

A relay that never knew the take cannot refuse at once, so copies with different owners are *rivals*, and are never merged, counted as
replicas or read together. A claim is *cleared* once its witnesses have answered, or are down, and none knew of a senior one. A cleared claim comes first,
whatever the clocks say. Between two of them, [only a proof decides](slow-clocks-gave-a-take-to-another-camera.md).
A relay with the later copy gives way if it has no frame, and otherwise keeps
the frames and refuses the camera. `verify` fails on copies that differ.

A take from before may have been forged already, so `fetch` and `export` compare all its copies too, which reads up to three times as much.

Two other ways lost. Refusing numbers far from the relay's clock would keep a camera with a wrong date from recording. Putting the hash
in the take's key would have renamed every file and object, and kept relays from being upgraded one at a time.

What a camera says of a take of its own [has to be believed](a-made-up-take-failed-its-calls-reads.md).

**Cost.** About 150 bytes in each manifest. A camera from before has no secret, and is known by its token. While a relay from before
is in the cluster, its copies pass for anybody's.

**Tests.** `owners::` in the recorder's tests, and in the relay's `another_camera_cannot_go_on_with_a_running_take` and
`no_media_passes_between_relays_that_carry_two_cameras_takes_of_one_number`.
