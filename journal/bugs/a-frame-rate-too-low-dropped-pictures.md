# A frame rate that was a little too low dropped pictures for the whole take

Reports: none; found while pushing odd streams at the ingest.

**How it showed.** After one packet of sound at 0.1 s that was stamped 2 s ahead, the rate was 29.42 for 30, and one picture in 50 was dropped. So was one in 11 of a camera that became 10% faster.
If the very first picture was stamped 2 s ahead, the sound was that far out of step.

**Cause.** The stray ended the study after four pictures. ffprobe was believed to within 10%, only a rate 15% higher began a new take, and nothing counted what the timeline dropped.

**Fix.** The longest gap counts neither for the study nor for the rate, and ffprobe is not believed if it says less than the pictures do (`input/push/rate.rs`). A first timestamp may be a stray too.
Frames shrink by up to 2% rather than drop a picture, and two periods of 4 s that are over 1% faster begin a new take.
A take's rate is constant, so a rise of over 2% cannot wait for that. Once steps that are all too short add up to half a frame, `Spurt` reads ahead before the decoder gets the picture. If half a second of steps is even and as short,
the new take begins with that picture, and none is lost. The first step that says otherwise ends the wait. The cost is a still of half a second, and a rate that rises in stages makes a take of each.

**Uneven steps** do not tell a rate in so short a time, and the excess of such a rise was dropped for 2 to 12 s. To decode those pictures again would show viewers up to 12 s twice, and to read ahead would freeze them as long.
Now a picture that follows a filled frame is never too late: its frame shrinks as far as it must, with its sound stretched to fit, until the new take begins (`input/cadence.rs`). That is sooner too: after two periods of 2 s for a rise of 5%,
and at once if half a second of steps are all 15% too short. The cost: those seconds play slower and lower by the size of the rise, and the call is later by as much. For a few frames at their start, sound can lead by 60 ms, as it did before.
Frames shrink so by at most 3 s, and then by 5% of the time, or timestamps that stand still would make a call later without end. No rise takes that much. Beyond it pictures are dropped, and counted.
A jitter of 50 ms either way plays as before. One of 60 to 80 ms, which dropped 1 to 14 pictures in 30 s, now bends the sound for a moment at each.

**Without cores** for the new rate, the excess was dropped for good. The new take is now narrowed to the cores that the call can have, down to 384 pixels, and stays so.

**Test.** `a_stray_timestamp_at_the_start_costs_no_picture`, in `crates/media/tests/inputs/pushed.rs`. `a_stray_timestamp_anywhere_at_the_start_leaves_the_frame_rate`, `a_camera_that_is_a_little_faster_than_its_frame_rate_loses_no_picture`,
`pictures_that_go_on_crowding_in_without_a_rate_are_dropped_and_counted` and the five `a_rate_that_rises_…`, in `timing.rs` beside it.
`a_camera_that_becomes_faster_than_there_are_cores_for_is_narrowed_and_loses_no_picture`, in `crates/cli/tests/cluster/cameras.rs`.
