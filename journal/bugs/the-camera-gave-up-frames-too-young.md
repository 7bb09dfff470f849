# The camera gave up frames too young

Reports: none; found while cameras were tried with every relay dead.

A camera is to keep each unsaved frame for 60 s. When the oldest reached that age it gave up the older half, down to frames of 30 s, or all of them once the take had ended.

It now waits until the oldest is 90 s old, and gives up only those older than 60 s, keeping the chains of the rest. It still drops half a minute at once, so that a thin uplink is not spent on frames about to go.
After the take's end it gives up the rest when the newest is 60 s old. The limit of 512 MiB stands.

Test: `no_frame_is_given_up_before_it_is_a_minute_old_even_after_the_take_has_ended`.
