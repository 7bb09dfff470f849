# A frame rate that was a little too low dropped pictures for the whole take

Reports: none; found while pushing odd streams at the ingest.

**How it showed.** After one packet of sound at 0.1 s that was stamped 2 s ahead, the rate was 29.42 for 30, and one picture in 50 was dropped. So was one in 11 of a camera that became 10% faster.
If the very first picture was stamped 2 s ahead, the sound was that far out of step.

**Cause.** The stray ended the study after four pictures. ffprobe was believed to within 10%, only a rate 15% higher began a new take, and nothing counted what the timeline dropped.

**Fix.** The longest gap counts neither for the study nor for the rate, and ffprobe is not believed if it says less than the pictures do (`input/push/rate.rs`). A first timestamp may be a stray too.
Frames shrink by up to 2% rather than drop a picture, and two periods of 4 s that are over 1% faster begin a new take.
A take's rate is constant, so a rise of over 2% cannot wait for that. Once steps that are all too short add up to half a frame, `Spurt` reads ahead before the decoder gets the picture. If half a second of steps is even and as short,
the new take begins with that picture, and none is lost. The first step that says otherwise ends the wait. The cost is a still of half a second, and a rate that rises in stages makes a take of each.

**What is left.** Uneven steps do not tell a rate in so short a time, so the excess of such a rise is dropped until the periods have passed. It is counted and told, as is a rise for which there are no cores.
To decode those pictures again would show viewers up to 12 s twice, to read ahead would freeze them as long, and to begin a take at the first doubt would do so for every burst of timestamps.

**Test.** `a_stray_timestamp_at_the_start_costs_no_picture`, in `crates/media/tests/inputs/pushed.rs`. `a_stray_timestamp_anywhere_at_the_start_leaves_the_frame_rate`,
`a_rate_that_rises_evenly_is_followed_without_the_loss_of_a_picture`, `known_issue_a_rate_that_rises_unevenly_loses_pictures_until_it_is_followed`,
`a_camera_that_is_a_little_faster_than_its_frame_rate_loses_no_picture` and `a_rate_that_rises_by_a_tenth_is_followed_and_what_it_cost_is_told`, in `timing.rs` beside it.
