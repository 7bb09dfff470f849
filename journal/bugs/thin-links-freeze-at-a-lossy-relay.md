# Viewers stayed at a relay that loses half of what it sends, and froze or fell a second behind

Reports: none; found while trying to break [the longer wait for repairs](the-delay-left-no-time-for-repairs.md).

**How it showed.** Far viewers on thin links froze there, with that change or without. With it, viewers on up to 10 Mbit/s also got a picture that was a second old, and kept it for seconds after the loss had ended.

**Cause.** Enough of the base still came that the viewer stayed. The relay took the loss for a crowd's and said so, and the viewer took on a crowded link's delay.
Only the standby's answers can tell a lossy relay from a lossy link. [That test](voices-stop-at-a-lossy-relay.md) was made only by listeners who had six times the base.

**Fix.** Every viewer makes it whose link had more than a crowded one's 2.5 times the base. Without losses of voice, it takes 6 gaps in 16 packets of media, not 5.

Simulated with one relay's loss for 3 s, once or twice. The two sides of a row have the same seeds, except where it is marked.

| Links | Runs with a freeze | Stall, ms a minute | Mean age, ms |
|---|---|---|---|
| 1 to 10 Mbit/s, twelve viewers | 2 of 4 to none | 1,800 to 150 | 425 to 289 |
| Two to five times the base (other seeds) | 13 of 60 to none | 1,600 to 860 | 439 to 391 |
| The same under a fixed camera (other seeds) | 15 of 40 to 3 | 1,600 to 810 | 529 to 478 |
| Three times a fixed camera's base, 150 ms away | 22 of 80 to 4 | 2,000 to 1,300 | 570 to 530 |
| Three times a larger base, thirty far viewers, loss for 6 s (other seeds) | 4 of 100 to none of 260 | | |
| 2.25 times, 150 ms away | 4 of 20, both | 2,100, both | 1,037, both |

**Cost.** A viewer whose own link loses a tenth of its packets now and then changes edges for nothing, which costs about a point of sharp viewport. 300 trials on rough links and with ailing relays were as before.
Losses of large packets alone, as behind a policer, then no longer cleared the edge.

**Voices clear it again.** No test begins while the last eight packets of voice came without a loss, and the newest is among the last 16 of media. With eight policed viewers and two voices, moves for nothing fell from 3.2 a run to 0.5,
and stall from 109 ms a minute to 85 (60 runs). At a lossy relay, 4 runs of 150 froze with that and without, and at a throttled one 3 of 70 for 2. The test is `an_edge_whose_voices_all_come_is_not_blamed_for_a_policer_that_drops_large_packets`.
While nobody talks, there are no such small packets to go by (`known_issue_an_edge_is_blamed_for_a_viewers_policer_while_nobody_talks`).

**Tried.** Five gaps without voices: four points of viewport on that link. Leaving from twice the base, so on crowded links too: up to 12% more stall behind a shared policer.

**Still open.** The test takes a few RTTs, in which a far viewer's reserve can run out. On up to 2.5 times the base, and on a link that was never measured without loss, a viewer stays.

**Tests.** In `crates/lab/tests/freezes/crowds.rs`: `viewers_on_wide_links_keep_a_short_delay_when_their_relay_loses_half_of_what_it_sends` and `viewers_on_thin_links_leave_a_relay_that_loses_half_of_what_it_sends`.
`known_issue_far_viewers_on_thin_links_freeze_at_a_relay_that_loses_half_of_what_it_sends` is expected to fail. `far_viewers_leave_a_relay_that_loses_half_of_what_it_sends_before_they_freeze` is in `voices.rs` beside it.

**Later.** Far viewers on 2.5 to 3 times the base now mostly leave in time (`far_viewers_on_thin_links_mostly_leave_a_lossy_relay_before_their_picture_stands`). [Thin links at one relay's failure](../thin-links-at-a-failure.md) has the causes, the changes and their figures.
