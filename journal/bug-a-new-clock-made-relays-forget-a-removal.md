# A new clock made some relays forget a running call's lock and removals

Reports: none; found while trying to break [the fix for later calls](bug-a-paused-relay-locked-a-later-call.md), which caused it.

**How it showed.** All relays restarted, and had the decisions from their disks. Then the camera came back. One relay kept a removed viewer out, and another let its ticket in, for the rest of the call.
With real processes it got 103 frames in 3 s at two relays of three.
It took a call's clock that was started over 11 minutes after the last reading of the old one: viewers had waited that long beside a dead relay, or the calendar had been put forward since the call began.

**Cause.** The relay that started the clock kept its decisions, and sent the clock alone along the links that it had already briefed. Their relays took their own copies for an earlier call's, and nobody sent them again.

**Fix.** A relay's first clock goes with all its decisions (`relay/src/router/briefing.rs`).

**Cost.** The decisions cross such a link once more.

**Tests.** In `relay/tests/cluster/later_calls.rs`: `a_removal_holds_at_every_relay_when_viewers_have_long_waited_for_the_camera_beside_a_dead_one` and
`a_removal_holds_at_every_relay_in_a_next_take_though_the_calendar_was_put_forward`.
