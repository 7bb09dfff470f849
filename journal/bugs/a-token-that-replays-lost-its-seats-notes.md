# A token that can replay lost its seat's rights to notes

**Found by** an independent test of notes and messages (notes-4).

**How it showed.** A guide whose token also had `replay` could add no note, and a muted viewer with `note` could.

**Cause.** The ticket was ignored if the token had `replay`.

**Fix.** The rights of the token and of the seat are joined, and a mute holds for both.

**Test.** `a_viewer_has_the_rights_of_its_seat_and_of_its_token`, in `crates/cli/tests/cluster/api/notes/seats.rs`.
