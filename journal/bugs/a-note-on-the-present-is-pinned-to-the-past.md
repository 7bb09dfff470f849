# A note "on the present moment" is pinned far in the past

**Found by.** an independent test of far regions and power cuts (regions-3).

**A confirmed wrong answer, for good. Plain use** (`--thin`), **or one fault** (the camera's region is cut off from etcd). P317, P304.

With `--record=top` on a thin uplink, a note without `take` and `at_s`, as the guide's page writes it, got 201 and was pinned at 3.4 s, while viewers saw 37.2 s. With the cut it is pinned to the moment at which the cut began. A note's moment cannot be changed afterwards.

It repeated 2 times of 2 with the cut, and in all 7 runs with `--thin` that could be set up. In 2 more the viewer's last line had no frame, which was not traced. Both controls were right to a second.

**Cause.** `crates/server/src/api/notes/writing.rs:183` takes the last *confirmed* frame for the present.

**Fix.** The API asks the call's homes for their newest frame. Going by the clock would pin a note beyond the last frame while the camera is away, and so on a picture that is filmed later.

**Cost.** Such a note takes a request to a few relays. It is refused with 503 if none has frames and two are silent.

**Test.** `a_note_on_the_present_is_pinned_to_the_newest_frame_however_little_is_saved`.
