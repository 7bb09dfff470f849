# A new take waited for a relay that had stopped

Reports: none; found while attacking [the lease](a-take-begun-in-a-short-cut-was-missed.md).

A take that began just after the only third relay had died counted nothing as saved for 5.5 s, because that relay might still answer for the take's homes.

A process that has ended remembers no last words. So a home no longer waits for a relay whose port it has found closed since that relay last answered. It probes only relays that dial it, which those with frames do.

A relay that is merely silent must still be waited for, if it is [on the same host](a-firewall-made-relays-seem-stopped.md). That took 5.5 s from the take's start, and up to 7.9 s with a change of home: 4 s for probes across a network, and 1.5 s
for words that may have waited in a socket. Now a relay dates its heartbeats to its neighbours, and believes their last words for only 1.5 s from the date that they echo. No pause or queue can stretch that. So a home waits 1.5 s from the last date that it got, or from when it sent
that relay the manifest if that is earlier, and a home that joins later does not wait again. If the silent relay was chosen as a home, the camera leaves it as quickly as it would in mid-take.

So short a wait cannot go by the take's age alone: heartbeats go on to neighbours that are no witnesses, and are told of the take only once those have timed out. Each neighbour's lease counts by itself.

It costs some availability. A relay that stands still for over a second loses track of a neighbour that has stopped, and with two such a read of a whole call then fails. An earlier release is never taken for stopped.

That doubt is right. While the relay stands still, the two can start, wait out the lease, save a take and die, and what they sent it may have been dropped. It wakes to the same closed ports either way.
To wait for it instead would stop their saving for as long as it stands. Ended takes are still read with `--take`, and whole calls once either neighbour is back or off the member list
(`a_relay_that_stood_still_cannot_tell_whether_stopped_neighbours_have_recorded_meanwhile`).

Tests: `a_new_take_does_not_wait_for_a_third_relay_that_is_known_to_have_stopped`, `a_third_relay_that_had_stopped_is_waited_for_again_once_it_is_back`,
`a_new_take_waits_under_two_seconds_for_the_only_third_relay_if_that_has_just_fallen_silent`, `a_new_take_pauses_under_two_seconds_for_a_third_relay_that_hears_nothing`,
`a_new_take_that_chose_the_silent_relay_for_a_home_waits_for_it_only_once`, `heartbeats_that_were_long_on_their_way_do_not_pass_for_last_words`, `a_neighbour_that_is_no_witness_does_not_answer_for_homes_whose_witnesses_are_cut_off`.
