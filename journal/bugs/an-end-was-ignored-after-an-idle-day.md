# An end was ignored after an idle day

Found by an independent test (rights-4).

**How it showed.** The API and the ingest ignored a guide's end, and two visits became one recording.

**Cause.** The sweeper deleted the room with the time of its opening, so the record took the new end for an old one.

**Fix.** A room that has been opened is kept. The record compares the time of the end itself, which also mends rooms that were deleted earlier.

**Test.** `an_end_counts_if_it_is_later_than_an_opening_that_the_room_has_forgotten`, in `crates/server/src/rooms.rs`.
