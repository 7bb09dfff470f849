# A close and an opening crossed

**Found by.** Reading the handlers for every order in which their steps can meet. It was not seen on running processes.

**How it showed.** A close that an opening overtook left the record closed and the room open: ingests refused cameras, and relays admitted viewers. And a guide's opening could undo the owner's close, if that came between its check and its order.

**Cause.** A close dated its closure by the record as it was then, and its order by the room as it had been. An opening did not say which end it meant.

**Fix.** Both halves of a close name the opening that it had read, and do nothing after a later one. An opening names the end that it had read, and gets 503 if there has been another.

**Test.** `a_close_that_an_opening_has_overtaken_leaves_the_record_as_open_as_the_room`, in `crates/server/src/rooms.rs`. `an_opening_that_comes_late_does_not_undo_a_later_end`, in `crates/relay/tests/cluster/confirmations.rs`.

**Cost.** One more read of the room for each opening.
