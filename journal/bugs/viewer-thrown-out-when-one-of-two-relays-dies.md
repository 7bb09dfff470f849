# A viewer was thrown out when one of two relays died

Reports: cluster-1, player-1.

**How it showed.** Chromium on WebSockets said "This link does not work" within a second of either relay's death, for good.

**Cause.** The dead relay was offered as the standby, the dial failed at once, and the viewer asked again at once. Its edge took that for a flood,
and the viewer took any refusal on its last connection as final. In the simulator dead relays are silent, so no dial failed at once.

**Fix.** Requests for a standby back off from 50 ms to 1 s. `misbehaved` costs one connection and is never final (`viewer/refused.rs`).

**Test.** In `crates/relay/tests/cluster/`: `a_viewer_whose_standby_fails_at_once_backs_off_and_has_it_again_when_it_is_back`, `a_viewer_that_all_its_relays_take_for_a_flood_comes_back`,
and `random_dials_that_fail_relays_that_refuse_and_tickets_that_lapse_drop_no_viewer`.
