# Far viewers on twice the base froze when their edge paused

Reports: none; what the fixes of freeze-2 and freeze-3 left.

**How it showed.** Viewers of a fixed camera, 100 to 150 ms away on 2.05 times the base, froze in six runs of seven with five short pauses of their edge.

**Causes.**

- A woken edge's packets held up the standby's, which then seemed silent. The viewer went back to the edge, and both sent the same frames.
- With only two relays the standby soon says that it is partitioned, which also undid the edge's stop.
- The playout delay was at most 450 ms, and took seconds to build up. One frame that sharpens a keyframe takes 400 ms of such a link.
- A newcomer showed an old picture after 1.8 s, which then stood while the rest of the chain came.

**Fix.** On a thin link, media from a relay that was told to stop excuses the silence of the one that was asked, and a partitioned standby keeps the edge stopped. Where a unit takes over 260 ms,
twice the excess is added to the delay, up to 950 ms in all. Under 2.4 times the base a viewer expects such a unit from the start, [if its camera makes any](thin-links-waited-for-frames-that-never-came.md), begins with that delay, and waits up to 4 s for a current first picture.

**Cost.** Such viewers see a picture that is 830 ms old, where it was 550, and their first picture can come later. Their stall fell from 3,500 to 1,800 ms a minute.

**Still open,** in one run of 100, now that [the delay covers repairs too](the-delay-left-no-time-for-repairs.md). In the one that we read, the camera made two keyframes and their sharpening frames, 19 + 13 + 13 + 11 + 16 + 13 kB, within 1.9 s. That is 360 kbit/s on a link of 275, for a base that is nominally 133.
The first of them alone takes 565 ms of the link, and no frame after it can be decoded without it. So no sender can keep pictures 500 ms apart there, unless the delay covers the whole backlog,
which is 600 ms from those frames, and up to 450 more from noticing a pause and asking the standby. A smaller keyframe, or a longer delay, would. So this is a limit of our delay, and not of every system.

**Tests.** `far_viewers_on_twice_the_base_come_through_pauses_of_their_edge` in `crates/lab/tests/freezes.rs`; `a_stopped_edge_is_not_asked_again_because_the_standby_has_lost_it_too` and
`a_standby_is_not_silent_while_what_the_stopped_edge_sent_is_in_its_way` in `crates/client/src/viewer/pool.rs`; `on_twice_the_base_the_delay_is_long_enough_for_large_units_from_the_first_picture_on` in `playout/tests.rs`.
What is left is `known_issue_a_far_viewer_on_twice_the_base_now_and_then_freezes_under_a_keyframe`.
