# After one of two relays was down, Chromium got no standby

Reports: player-3.

**How it showed.** Half a minute after the relay was back the viewer had no standby, and the next failure froze it for seconds.

**Cause.** It dialled the dead relay every second or so. Chromium delays each handshake by those that have failed, and the viewer gave each up before it began.

**Fix.** A browser dials a relay that has not welcomed it again only once that answers an HTTP probe, or the edge hears from it again, which the new
field `unheard` of an endpoint tells (`dialer/redial.rs`). A relay that cannot be probed is also dialled ever more rarely. The cost is one request every second or so.

**Test.** In `crates/relay/tests/cluster/`: `a_dead_standby_costs_few_handshakes_and_is_the_standby_again_soon_after_it_is_back`.
