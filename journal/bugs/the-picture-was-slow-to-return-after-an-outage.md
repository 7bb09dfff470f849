# The picture was slow to return after a viewer's or a camera's own outage

Reports: none; trials 8002235, 5000820020, 5088000236 and 5000002125, and scenarios in which every viewer or the camera has an outage.

**How it showed.** Pictures came back 580 to 690 ms after the link in those trials. After an outage of a camera on three to six times its base they took over 500 ms in two runs of five, and up to 1.8 s.

**Causes and fixes.**

- A relay dropped a keyframe that was nearly sent when a newer one came. It now finishes one that the viewer will show (`nearly_sent`).
- A viewer whose link went out as it joined held its first picture back, to wait for a newer one. One that has had no base for 1.5 s now shows the first that it can.
- A viewer whose edge answered that it had nothing went on waiting, because the link had delivered some old media. It then dialled slowly, and that same relay first.
  It now dials at once, passes over the hosts that it has just tried, and ends other handshakes with a host that has answered.
- A viewer kept to a relay that it had asked first, although that was cut off and had only old frames, and its standby was ready or even sending.
- On a thin link, handshakes with other relays pushed the first keyframe out of the buffer (trial 5000000021). They now end once a relay that is asked for media has welcomed the viewer.
- A camera sent the base's whole chain again, keyframe included, although its home had acknowledged that. It now starts from the first frame that is in doubt.
- A camera's handshakes took more than a thin uplink carries. They now get two fifths of it.

**Cost.** Finishing an old keyframe delays the new one by up to two thirds of a keyframe's time.

**What is left** is within the promise, which gives such a return "a second or two". The judge still counts it as a freeze.
No system returns within 500 ms on every link that the promise covers. After 30 s the connections have ended. A handshake and a request take two RTTs, 300 ms at the most that is covered,
and a fixed camera's keyframe 370 ms more on twice the base. On links of 2.5 to 10 times the base, with relays failing meanwhile, 8 of 1,200 viewers take over 500 ms after an outage of up to 4 s, and 46 of 480 after
half a minute. After a camera's outage of up to 4 s, a fifth of viewers do if its uplink has three to six times the base, and none on twenty times. The longest return seen was 1.4 s.

A camera's half is mostly arithmetic too. A fixed camera's keyframe takes 250 ms on three times the base and 370 on twice. The camera learns that its link is back an RTT after a probe, and the keyframe then travels for half of one:
at an RTT of 140 ms that is 460 and 580 ms before it has reached a relay. In 200 outages on 3, 6 and 20 times the base, 14 returns took over 500 ms and none over 740. Eleven of the worst twelve were on three times the base.

Trial 5000002125 is not mended. Its picture returns after 440 to 550 ms, as small changes of timing have it: a keyframe takes 300 ms of the link, and the new feed takes the queue that the handshake left for
the path's length, keeps the buffer full, and loses packets. On a thin link the viewer now names the RTT from before the outage (`a_new_connection_on_a_thin_link_is_told_the_rtt_from_before_an_outage`).
Of 1,776 such returns, 29 take over 500 ms, where 54 did. That costs nothing that we could measure; a new relay that is much farther would hold its tiles for 1.5 s.
Trial 5088000236 passes, but on only three of five such changes.

**Tests.** `the_picture_returns_within_half_a_second_of_these_outages` in `crates/lab/src/chaos/tests.rs`, `a_keyframe_that_is_nearly_sent_is_finished_although_another_has_come`,
`an_old_first_frame_is_shown_at_once_to_a_viewer_whose_link_was_out_as_it_joined`, `once_the_link_is_back_a_relay_that_has_not_been_tried_is_dialled_at_once`,
`a_ready_standby_is_asked_in_place_of_a_relay_that_was_asked_first_and_has_less_to_give` and `after_an_outage_the_part_of_the_chain_that_had_arrived_is_not_sent_again`.
What is left: `known_issue_a_far_viewer_on_a_thin_link_takes_over_half_a_second_to_return_from_a_long_outage`, and for that trial
`known_issue_a_viewer_that_returns_behind_its_own_handshake_is_slow_to_get_a_picture`.
