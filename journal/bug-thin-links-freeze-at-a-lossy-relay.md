# Far viewers on thin links freeze at a relay that loses half of what it sends

Reports: none; found while trying to break [the longer wait for repairs](bug-the-delay-left-no-time-for-repairs.md). It is as frequent without that change.

**How it shows.** Twelve viewers on two to five times a base of 0.13 Mbit/s, whose edge twice loses half of its packets for 3 s: someone freezes in 12 runs of 60.

**Cause.** Enough of the base still comes that the viewer takes the stall for its link's doing, or asks the standby only once its reserve is gone.

**Not fixed.** Only the standby's answers can tell a lossy relay from a lossy link. [That test](bug-voices-stop-at-a-lossy-relay.md) is made only while voices are lost too, since a policer also spares small packets.
Making it without voices has not been tried.

**Test.** `known_issue_far_viewers_on_thin_links_freeze_at_a_relay_that_loses_half_of_what_it_sends` in `crates/lab/tests/freezes/crowds.rs`.
