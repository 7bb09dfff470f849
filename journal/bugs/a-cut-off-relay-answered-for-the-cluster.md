# A cut-off relay answered for the cluster

Reports: recording-1.

On the side of a relay that was cut off, `fetch` succeeded with a quarter of the frames. After two minutes that relay ended the running take, and a tombstone sent to it erased the take when the cut healed.

A reader suspected hidden takes only when three relays were silent. But any two can record between them.

Now two silent members make a listing partial, and the end of an open take unknown. A relay ends an abandoned take only while all but one of the call's candidates answer. No tombstone is sent
unless two relays answer and, where the listing is partial, most do. `expire` refuses a partial listing.

Silence alone cannot tell two dead relays from two that are recording beyond a cut, so a relay probes the port of a peer [on its own host](a-firewall-made-relays-seem-stopped.md) that falls quiet. If the peer had
sent all its manifests, and its port has been closed ever since, with no gap of 1.5 s, it is *stopped* and hides nothing. This is believed only for whether whole
takes are missing: never to end a take, to erase one, or for the end of an open take whose camera is not in sight.

It costs availability. With any other two relays silent, a read needs `--take` and an ended take, or `--partial`.

Tests: `two_silent_relays_are_answered_for_only_if_they_have_been_stopped_since_they_last_spoke`,
`relays_that_are_cut_off_neither_pass_off_their_part_as_the_whole_nor_end_the_take`, `a_relay_that_is_cut_off_is_given_no_tombstone`,
`with_any_one_relay_down_a_read_is_whole_and_an_abandoned_take_is_ended`.
