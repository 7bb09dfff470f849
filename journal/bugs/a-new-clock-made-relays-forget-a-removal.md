# A new clock made some relays forget a running call's lock and removals

Reports: none; found while trying to break [the fix for later calls](a-paused-relay-locked-a-later-call.md), which caused it.

**How it showed.** All relays restarted, and had the decisions from their disks. Then the camera came back. One relay kept a removed viewer out, and another let its ticket in, for the rest of the call.
With real processes it got 103 frames in 3 s at two relays of three.
It took a call's clock that was started over 11 minutes after the last reading of the old one: viewers had waited that long beside a dead relay, or the calendar had been put forward since the call began.
And if the camera restarted at relays that knew nothing of the call, reached none that did, and had such a calendar, all relays lost the decisions when they met again.

**Cause.** Relays took decisions that were over 11 minutes older than another relay's clock for those of an earlier call, and dropped them.

**Fix.** Sending all decisions with a relay's first clock mended the first case, and could not mend the second. So the rule is undone: no relay drops a decision on another's word.

**Cost.** A relay whose clocks stood still [can again lock a later call](a-paused-relay-locked-a-later-call.md).

**Tests.** In `relay/tests/cluster/later_calls.rs`: `a_removal_holds_at_every_relay_when_viewers_have_long_waited_for_the_camera_beside_a_dead_one`,
`a_removal_holds_at_every_relay_in_a_next_take_though_the_calendar_was_put_forward` and `a_removal_holds_in_a_next_take_that_began_beyond_a_cut_with_a_calendar_far_ahead`.
