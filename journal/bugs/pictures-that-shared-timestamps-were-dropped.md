# Pictures that kept sharing their timestamps were dropped

Reports: none; found while pushing odd streams at the ingest.

**How it showed.** A camera of 30 frames/s whose clock ticks every 100 ms lost 201 of 360 pictures, and 344 with a tick of a second. One whose clock slowed to a twelfth lost 204. All were counted.

**Cause.** Packets with one timestamp were taken for parts of one picture, so the frame rate was that of the ticks. The timeline makes room for 3 s.

**Fix.** The container is looked at for a picture's start: the flag of its first slice, or a delimiter or parameter set before that (`input/push/starts.rs`).
At first only delimiters counted in MPEG-TS, and only lengths of four bytes in FLV, so other streams still lost their pictures. Pictures that keep sharing timestamps are spread over the tick (`input/push/spread.rs`), so the usual code finds their rate.
If a camera's rate seems suddenly to more than double, to over 65 frames/s, its clock is slow, and time is counted by its pictures. A stream that has never had a possible rate is refused, with that reason.

**Cost.** That refusal. A clock that is slow, but gives a possible rate, has [an entry of its own](a-slow-clock-cost-pictures-without-a-count.md).
A camera that truly doubles to over 65 frames/s, and only then begins to share timestamps, would fall behind.

**What is left, and why it cannot be mended.** A clock that has always been coarse, and then all but stops, is now measured by its sound or its times of arrival. If it has no sound, and is sent faster than it was made, there is neither.
The same bytes, at the same times, could then come from a camera of any rate, so any rate that we chose could play it at the wrong speed. Such pictures are still dropped after 3 s, and counted
(`known_issue_pictures_are_dropped_if_a_clock_that_was_always_coarse_all_but_stops`, `pictures_that_go_on_crowding_in_without_a_rate_are_dropped_and_counted`).

**Test.** `pictures_that_keep_sharing_timestamps_are_all_shown_with_their_sound`, `a_coarse_clock_costs_no_picture_in_mpeg_ts_or_if_the_stream_begins_between_its_ticks`,
`pictures_that_share_timestamps_are_all_shown_whatever_the_lengths_of_their_units`, `a_stream_whose_timestamps_all_but_stand_still_from_the_start_is_refused` and `slices_that_share_their_pictures_timestamp_are_not_taken_for_pictures`, in `crates/media/tests/inputs/timing.rs`.
`pictures_that_share_timestamps_in_mpeg_ts_without_delimiters_are_all_shown`, in `changed_clock.rs` beside it.
