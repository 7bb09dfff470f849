# One relay with a wrong clock or key turned clients away

Reports: cluster-3.

**How it showed.** Its viewers and those of healthy relays were dropped. As the first entry it turned away every newcomer, and the camera.

**Cause.** One `denied` was final. As a standby, the relay also set off the flood of requests of cluster-1.

**Fix.** A refusal of the token, the call or the version stands only when a second relay agrees, or none other is known (`dialer/refusals.rs`).
Meanwhile the relay that refused is left alone. If no other answers within 5 s, a command that never got in fails; a page, or a viewer that
was in, reports the refusal and goes on trying. The cost: a bad token takes a second handshake to be refused, or 5 s if the other relays are dead.

**Test.** In `crates/relay/tests/cluster/`: `a_relay_that_lacks_the_key_turns_away_neither_the_camera_nor_any_viewer`, `a_browser_gets_in_although_the_relay_that_served_its_page_lacks_the_key`,
`a_browser_that_one_relay_refuses_says_so_and_gets_in_when_the_other_is_back`, `a_bad_token_is_refused_for_good_even_if_only_one_relay_is_left_to_say_so`.
