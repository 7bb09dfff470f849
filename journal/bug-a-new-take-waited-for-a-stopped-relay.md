# A new take waited for a relay that had stopped

Reports: none; found while attacking [the lease](bug-a-take-begun-in-a-short-cut-was-missed.md).

A take that began just after the only third relay had died counted nothing as saved for 5.5 s, because that relay might still answer for the take's homes.

A process that has ended remembers no last words. So a home no longer waits for a relay whose port it has found closed since that relay last answered. It probes only relays that dial it, which those with frames do.

A relay that is merely silent must still be waited for. The lease cannot be 2 s: 1.5 s of it is for pauses that go unnoticed, and the first probe leaves only after half a second of silence.

Tests: `a_new_take_does_not_wait_for_a_third_relay_that_is_known_to_have_stopped`, `a_third_relay_that_had_stopped_is_waited_for_again_once_it_is_back`. What is left:
`known_issue_a_new_take_waits_for_the_only_third_relay_if_that_has_just_fallen_silent`.
