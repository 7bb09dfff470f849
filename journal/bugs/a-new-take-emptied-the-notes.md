# A new take emptied the notes

**Found by** an independent test of a site's use (site-6), and one of the pages (screens-5).

**How it showed.** In an unrecorded call the camera stalled. Everyone then had "No notes yet", and the note that was being typed could never be saved. Ending and opening a recorded call did the same to a draft.

**Cause.** A ticket named one take, and only a recording joined that to others.

**Fix.** A seat has the notes of its visit, whose takes the keeper of events stores. Its ticket also names the takes that it has been shown, and it may pin a note to any of those. [The options](../which-notes-a-seat-has.md) are weighed apart.

**Cost.** A ticket is 25 to 120 bytes longer. One who comes within seconds of a new take gets the earlier notes with the next listing.

**Test.** `whoever_comes_to_an_unrecorded_visit_has_the_notes_of_all_its_takes_and_of_no_earlier_visit` in `crates/cli/tests/cluster/api/notes/seats.rs`, those of `note_rights`, and `a_ticket_names_the_takes_that_its_bearer_has_been_shown`.
