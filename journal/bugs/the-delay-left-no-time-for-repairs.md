# On thin and crowded links the playout delay left no time for repairs

Reports: none; what was left of [far viewers' freezes](far-viewers-on-twice-the-base-froze.md) and of [those on one link](viewers-on-one-link-took-each-other-for-downloads.md).

**Causes.**

- The delay covered a keyframe and a failover, but no lost packet. On twice the base a repair takes an RTT and the queue, about 250 ms, and the link is slow to catch up afterwards.
- Viewers who joined together lost half of their packets, and showed a first picture with nothing behind it. The relay's word of a crowd came a second later, if it was not lost too.
- A viewer that waited for a repair took its edge for stalled, and asked the standby as well. Both then sent the same frames into a full buffer, and it went back and forth between them.
- A new feed that began behind a full buffer saw no queue. Tiles took up to a fifth of a link that was overflowing.

**Fix.** The viewer counts its losses. Under 2.6 times the base, which includes crowded links, its delay covers one more repair for each 4% of loss beyond 1%, up to 600 ms.
A newcomer that has lost a tenth of its packets takes its link for crowded by itself. One with over 500 ms of delay gives its edge half the excess more, while parts of the base still come.
A newcomer's feed that is flooded with losses sends no tiles for a second, unless the line has over 30 times the base.

Simulated, before and after, on seeds that nothing was tuned on. The scenarios are those of `crates/lab/tests/freezes.rs`.

| Scenario | Runs | With a freeze | Gaps over 300, 400, 500 ms | Stall, ms a minute | Mean age, ms |
|---|---|---|---|---|---|
| Eight on exactly twice their bases, 150 ms away, joining at once | 30 | 24 to 2 | 509, 220, 86 to 12, 4, 2 | 5,500 to 1,200 | 472 to 917 |
| Eight on 2.25 times, joining over 2 s | 200 | 8 to 0 | 149, 39, 10 to 33, 4, 0 | 1,300 to 720 | 349 to 498 |
| Eight on 3.5 times, with voices | 100 | 0 to 0 | 2, 0, 0 both | 280 to 290 | 346 to 349 |
| Far, twice the base, five pauses, 0.5% loss | 100 | 4 to 1 | 50, 20, 4 to 38, 13, 1 | 1,700 to 2,000 | 831 to 915 |
| The same with 2% | 60 | 9 to 2 | 95, 38, 11 to 35, 11, 2 | 2,300 to 2,000 | 835 to 988 |
| The same with 8%, 150 ms away | 30 | 30 to 8 | 577, 346, 182 to 61, 22, 10 | 5,400 to 2,300 | 898 to 1,362 |
| Far, three to four times the base | 120 | 1 to 1 | 8, 3, 1 to 9, 3, 1 | 700 both | 469 both |

On further seeds, the first row had a freeze in 1 run of 250, and the second in 4 of 146. The gain is not from slowing the picture: gaps of 300 and 400 ms fell too, and so did stall, except in the fourth row.
There a delay that follows the loss up and down adds a seventh to it.

**Cost.** The older picture in that table, for as long as the loss is remembered: some 200 packets. Eight on a link that swings down to three times their bases have an age of 520 ms at p99, where it was 360.
Two behind one policer see a picture 50 ms older, and stall for 220 ms a minute, where it was 100.
A newcomer on a wide link that loses a tenth of its packets can take it for crowded: about one in ten starts with a picture that is up to a second old, and is back to the usual delay within ten seconds, whatever its `delay`.
Failovers, outages and jitter on wide links did not lengthen the delay. [A lossy relay did](thin-links-freeze-at-a-lossy-relay.md).

**Tried, and undone.**

- Excusing a stall for longer on any busy thin link. It halved these freezes, but kept viewers at a relay that loses half of its packets: 83 freezes there, against 10. Neither a longer mean of the flow nor a count of recent losses told the two apart.
- No second copies of repairs behind a backlog: better on twice the base, and worse on three times.
- Pausing a young feed's tiles on any line. Behind policers it doubled the loss, and left the viewport bare for 46% of the time, not 30%.
- Pausing tiles after a failover too, where losses are as likely a failing relay's. That changed the timing of trial 10032000573, and all its viewers froze at once while its ingest flapped.
  That did not recur on 38 other timings, and has not been traced. In that trial [the camera keeps changing its ingest](a-flapping-relay-kept-becoming-the-ingest.md).
- Letting a feed reach back further than 700 ms for a viewer with a longer delay. It had more to send, and froze more.
- A slower start, or a lower floor, for newcomers, and no parity on crowded links: no clear gain.

**Still open,** at the rates above, and not shown to be impossible: `known_issue_viewers_who_join_a_thin_link_together_now_and_then_freeze`, `known_issue_a_far_viewer_on_twice_the_base_now_and_then_freezes_under_a_keyframe`, and
`known_issue_viewers_who_all_need_a_chain_at_once_on_one_thin_link_now_and_then_freeze`, which has the camera return to a crowd.
With 15% loss there is `known_issue_far_viewers_on_twice_the_base_freeze_in_pauses_and_very_heavy_loss`.

The last row's freeze is `known_issue_a_far_viewer_now_and_then_gets_a_keyframe_from_two_relays_after_a_pause`. Before the fix below, on seed 1023, the edge wakes just after the standby has been asked, and the viewer turns from one to the other three times within
200 ms. Each start names the gaps of its moment, so the same part of the keyframe is sent three times, and the buffer overflows. The last feed then repeats packets that were only queued.

**Fix for that seed.** The standby's silence was counted from a check before its start, so it could seem silent before it can have answered. While the edge is stopped, it now has an RTT and 60 ms from the start.
In 240 fresh runs, gaps of over 300 ms fell from 15 to 5, and those of over 400 from 6 to none. On twice the base with 8% of loss, 11 runs of 50 froze for 16.
Of the test's 977 seeds, two still have a freeze: 1853 and 1989, which are not traced. The cost: if the standby has failed as well, the edge is asked again up to that much later.
The tests are `a_far_viewer_keeps_to_its_standby_until_that_can_have_answered`, and `a_stopped_edge_is_not_asked_again_before_the_standby_can_have_answered_its_start` in `viewer/pool.rs`.

**Tried for the rest, and not kept.**

- Keeping a new edge that says it is cut off for two RTTs after a switch: 5 gaps of over 300 ms in 80 runs, with it and without.
- At 15% of loss, up to 1,200 ms of delay for repairs, and not 600: 11 runs of 16 froze for 15, and the picture was 1.8 s old, not 1.4.
- For the crowd on twice its bases whose camera returns, where 33 runs of 40 freeze: a slower start (a gain of 1.2) had 33, no hurry for a late base 36, and a limit of 900 ms on a thin link's delay 37. These only changed constants.

**Tests.** `viewers_who_join_a_thin_link_together_seldom_freeze` and `far_viewers_on_twice_the_base_seldom_freeze_in_pauses_and_heavy_loss` in `crates/lab/tests/freezes.rs`. One for each rule:
`the_delay_covers_repairs_on_a_link_that_is_both_scarce_and_lossy`, `a_newcomer_takes_its_link_for_crowded_after_many_losses_and_not_after_one_outage`,
`a_viewer_with_a_very_long_delay_waits_longer_for_a_repair_but_not_for_a_base_that_has_ended` and `a_new_feed_that_loses_many_packets_holds_its_tiles_for_a_second`.

**Later.** Two more causes were mended, and far viewers on twice the base still freeze. [Thin links at one relay's failure](../thin-links-at-a-failure.md) has the causes, the changes and their figures.
