# A new relay resent a large frame that the viewer nearly had

Reports: freeze-3.

**How it showed.** Far viewers of a fixed camera, on 3 to 4 times the base, froze in 23 of 150 runs with five kills.

**Cause.** A viewer named its gaps only in the keyframe or in a child of that, and the second frame that sharpens a keyframe is as large. And the playout delay was at most 260 ms, although an RTT and one such frame take 370 ms there.

**Fix.** It names the gaps of any frame whose parent it can decode. Where an RTT, the largest recent unit of the base and 50 ms take more than 260 ms, the delay is that, up to 450 ms.

**Cost.** Those viewers' picture is about 140 ms older, and fails the `age` guard. It plays slowly only while the buffer first fills, and their `stall` is about halved.

**Tests.** `the_rest_of_any_frame_whose_parent_can_be_decoded_is_asked_for` and `the_delay_covers_an_rtt_and_the_largest_frame_on_a_thin_link_and_no_frame_is_skipped` in `crates/client/src/playout/tests.rs`,
and `far_viewers_on_thin_links_come_through_kills_under_large_frames` in `crates/lab/tests/freezes.rs`.
