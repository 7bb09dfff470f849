# An empty disk answered for a relay that was down

Reports: none; left open by the fix of recording-10.

Two relays recorded a take while the third was away. One was then given an empty disk while the other was down, and `list` exited 0 without that take.

A relay cannot tell a disk that replaces a full one from its first. So it now takes every new directory for one that may lack takes. It asks every member to tell it all, and until one has, a read warns while that one is silent.
An empty file, `behind`, keeps this across restarts. The same follows when a peer names it as the holder of a take that it does not know, which finds out most snapshots of a busy relay.
Unlike a copy, such a relay does not doubt the ends of the takes that it has: it may have recorded those itself since.

It costs availability. `list` and reads of whole calls fail while a member is down that some new relay has never heard: one that is listed and was never started, or one that was lost before its successor joined under another number.
Taking it off the list ends that. A new relay also dials every member once. They part a few seconds later: kept as peers, a hundred idle relays used ten times the CPU.

Tests: `an_empty_disk_does_not_answer_for_a_relay_that_is_down`, `an_empty_disk_of_which_no_peer_knows_any_take_does_not_answer_either`, `a_snapshot_is_found_out_by_a_peer_that_names_it_as_holder_of_a_later_take`,
`a_new_directory_is_behind_until_the_relay_has_caught_up_unlike_an_earlier_releases`, `a_new_disk_answers_for_no_relay_that_it_has_never_heard`, `new_relays_that_share_no_take_part_again_once_they_have_caught_up`.
