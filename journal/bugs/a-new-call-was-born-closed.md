# A new call was born closed

Found by an independent test of the clients (clients-11), and a review.

**How it showed.** A call that was made from a title got a name that a command had ended. Making a call also dropped what its record had kept of the room and of revoked share links.

**Cause.** Only recordings made a name taken, and the new record copied two fields of the old.

**Fix.** A name with a room or a record is not chosen. One that is asked for keeps both.

**Test.** `a_name_with_an_ended_room_is_not_chosen_and_keeps_all_that_was_decided_if_it_is_asked_for`, in `crates/server/src/directory/tests.rs`.
