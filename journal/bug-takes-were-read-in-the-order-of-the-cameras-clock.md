# Takes were read in the order of the camera's clock

Reports: found by a tester of the operator's tools. The repeated `--take` was a tester's lead.

A camera's clock was set back between two takes. `export` put the second first, without a remark, and so did `list`, `fetch` and `serve`. They went by the takes' numbers, which are the camera's dates.

They now go by when relays first saw each take, as expiry does. Takes from before relays noted that come first, by number. Takes that `--take` names are read in the order given, and one that was named twice, and so read twice, is read once.

**Cost:** the order rests on the relays' clocks instead.

Tests: `takes_are_read_in_the_order_in_which_they_began_whatever_their_cameras_dates`, `a_visits_takes_stay_in_the_order_in_which_they_began`,
`list_and_expire_fail_while_the_archive_is_down_and_a_take_that_is_named_twice_is_read_once`.
