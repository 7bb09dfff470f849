# Voices between slow or late frames were not recorded

Reports: none; found by a tester of the clients.

**How it showed.** Of 600 packets of a voice the MP4 had 451 at 6 frames/s, 33 at 5 and none at 2. At 30 frames/s, an input that was held for 1.5 s cost 64.

**Cause.** A packet that came over 200 ms before its frame's capture was taken to be from a gap, for which a recording has no time. And a frame was given only
the voices that had come before the publisher began to wait for it.

**Fix.** A frame takes all that has come by the time it leaves. Only a frame that is over 2.5 s late follows a gap. After a shorter hiccup,
voices are put as much later as the frames are, so that they go on evenly and are not mixed over themselves. That ends when the frames have caught up, when
nobody speaks, or after 40 s. The queue holds a frame's interval and a hiccup.

The tester's runs now give 598 and 600 packets at 5 and 2 frames/s, and every packet through holds of 1.4 and 1.5 s. One run on overloaded cores had 1,442 of 1,475,
with a silence of 0.7 s. The voice itself may have been held up there, which was not established.

**Cost.** Until then voices are up to 2.5 s later than the picture that the speakers saw. If frames never catch up and somebody speaks for all of 40 s, that much is mixed over itself once.

**What is left.** Voices in a gap of over 2.5 s are still dropped (`known_issue_voices_are_not_recorded_in_a_gap_of_over_two_and_a_half_seconds`). A take's time is its frames' numbers, and none is spent on such a gap.
So those voices could only be mixed over other speech, or put all that follows as much later than its pictures. Filling the gap with still frames would keep them, and was not tried.

**Tests.** `four_voices_are_recorded_in_their_place_at_any_frame_rate`, `a_voice_goes_on_evenly_through_a_hiccup_for_which_the_frames_make_up`,
`voices_return_to_their_pictures_if_frames_never_make_up_for_a_hiccup`.
