# Word of a crowded link was ignored where it mattered most

Reports: none; trial 7009500013, found while trying to break the rules for [crowded links](../crowded-links.md).

**How it showed.** Eight viewers on one link changed relay while the camera was away. When it came back their feeds overflowed the buffer, and one viewer lost its keyframe twice and froze.

**Causes.**

- A viewer took the lesser of its meter and 2.5 times the base. On a crowded link bursts are so short that the meter can go unmeasured for long, which is 0, and so means "unknown".
- The word lapsed after 10 s, even if nothing had been sent meanwhile. An offer to a standby named the whole link's rate in any case.
- A new relay sent a late base at five or six times its bitrate, whatever the viewer had said.

**Fix.** The word holds without a measurement, in offers too, and lapses only as media comes. A viewer that names under three times the base is taken at its word: its new feed follows slow start, however late it is.

With eight viewers and four voices on 3.5 bases each, gaps over 300 ms fell from 12 in 20 runs to 2 in 30. When the camera returns, 130 packets are lost where 220 were.

**Cost.** More viewers on a crowded link have the longer delay: 15 ms more on average, and 90 with a fixed camera.

**What is left.** After a camera's outage and a change of relay, someone on such a link still freezes in one run of 13, for up to about 700 ms. It was one of 7. All need a whole chain at once, and slow start doubles before the first loss is reported.

**Tests.** `word_of_a_crowd_holds_on_a_link_that_was_never_measured_and_while_the_camera_is_away` in `crates/client/src/viewer/link.rs`, and
`viewers_on_one_link_lose_few_packets_when_the_camera_returns` in `crates/lab/tests/freezes/crowds.rs`.

**Later.** Only crowds on little over twice their bases still freeze (`viewers_on_four_times_their_bases_seldom_have_a_long_gap_when_the_camera_returns`). [Thin links at one relay's failure](../thin-links-at-a-failure.md) has the causes, the changes and their figures.
