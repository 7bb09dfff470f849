# A cut-off relay answered for the cluster

Reports: recording-1.

On the side of a relay that was cut off, `fetch` succeeded with a quarter of the frames. After two minutes that relay ended the running take, and a tombstone sent to it erased the take when the cut healed.

A reader suspected hidden takes only when three relays were silent. But any two can record between them.

Now two silent members make a listing partial, and the end of an open take unknown. A relay ends an abandoned take only while all but one of the call's candidates answer. No tombstone is sent
unless two relays answer and, where the listing is partial, most do. `expire` refuses a partial listing.

Silence alone cannot tell two dead relays from two that are recording beyond a cut, and a recording must be readable after any two have crashed. So a relay probes the port of a peer that falls quiet. If the peer had
sent all its manifests, and its host has said "port unreachable" ever since, with no gap of 4 s, it is *stopped* and hides nothing. A firewall that rejects says the same, so this is believed only for whether whole
takes are missing: never to end a take, to erase one, or for the end of an open take whose camera is not in sight. That leaves `known_issue_a_firewall_that_rejects_makes_relays_seem_stopped`.
It has no cure while two relays of three may save without the third, and one may be read without the other two: behind such a firewall each side receives just what it would if the other had died.

It costs availability. With two relays whose hosts are silent too, a read needs `--take` and an ended take, or `--partial`.

Tests: `two_silent_relays_are_answered_for_only_if_they_have_been_stopped_since_they_last_spoke`,
`relays_that_are_cut_off_neither_pass_off_their_part_as_the_whole_nor_end_the_take`, `a_relay_that_is_cut_off_is_given_no_tombstone`,
`with_any_one_relay_down_a_read_is_whole_and_an_abandoned_take_is_ended`.
