# A camera's clock dated notes

**Found by** an independent test of notes and messages (notes-7, notes-9 and notes-16).

**How it showed.** With a camera whose clock was behind, an unrecorded call's notes never expired. With one that was ahead, the visit's report had none, and the limit of 60 a minute did not apply.

**Cause.** All three took the number of a note's take for a date.

**Fix.** A note is of the call in which it was written. A viewer's note stores its moment by the cluster's clock, from the player's `ago_s`. The limit counts a write no later than relays heard of it. Notes that release 0.5 has dated wrongly stay so.

**Test.** `a_note_is_of_the_call_that_it_was_written_in_whatever_the_cameras_clock_says`, `a_viewers_note_on_an_unrecorded_take_is_dated_by_the_clusters_clock` and `a_write_is_dated_no_later_than_relays_have_heard_of_it`.
