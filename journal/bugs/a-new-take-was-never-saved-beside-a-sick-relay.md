# A new take was never saved beside a sick relay

Reports: none; found while throttling one relay of three. [The lease](a-take-begun-in-a-short-cut-was-missed.md) caused it.

Short takes ended with nothing saved although two relays were healthy, and many others waited up to 12 s for their first save.

A home that waited for a third relay reported its synced frames as merely coming. Each home waited by itself, so when one had its answer and the other had not, the camera saw a home that synced nothing, and left it
after 2 s for the sick relay. When it came back, the wait began again, since it was counted from the camera's connection. The wait also hid a home that really was stuck, since the other seemed to have nothing either.
The rule for [slow homes](the-camera-stayed-with-a-slow-home.md) had no part in it: it needs a lag of 8 s. Running takes left the sick relay once.

Now a home says which frames it withholds, and the camera judges its progress by those too. The wait is counted from when the relay began to tell others of the take, whatever becomes of the camera's connection. And since
all that matters is that three relays know of the take, the camera counts withheld frames once either home has heard from two others, or it has itself heard from three. This cost two optional fields in `status`.

They are sent only once a take has gone unsaved for half a second, so a healthy start is as it was. When they were always sent, that was one of the small variations on which seed 2029 of `thin.toml` still freezes a viewer.

A third relay that hears nobody must still be waited for, [now for 1.5 s](a-new-take-waited-for-a-stopped-relay.md).

Tests, in `sick.rs`: `a_new_take_is_saved_within_a_second_if_either_home_reaches_the_third_relay`, `a_new_take_leaves_a_sick_home_in_two_seconds_and_does_not_wait_for_it_after_that`,
`a_home_that_waits_for_the_third_relay_is_not_left_for_it` and `the_wait_for_the_third_relay_does_not_begin_again_when_the_camera_dials_anew`.
