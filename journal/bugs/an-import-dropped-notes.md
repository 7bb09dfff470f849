# An import dropped notes, or a later change

**Found by** an independent test of the operator's tools (ops-1), and one of notes and messages (notes-12).

**How it showed.** A longer take was imported in place of a deleted one, and came without the notes that the first file had had. A second import of a call erased a change that had been made in the new cluster. Both exited with 0.

**Cause.** An import saved notes without looking. Their new ids followed from their old ones alone, and those had been deleted with the first take. Their versions kept the source's numbers, in a series that changes here count in too.

**Fix.** The import lists the call's notes first and last. Those of a take that replaces a deleted one get ids from its camera. A note that has been changed or deleted here is left as it is, and named in an error. A newer version gets the next number here, and so cannot outrank a change that is under way.

**Cost.** An import of a notebook alone needs the right to read. A note that is caught up may have a lower `version` than its source.

**Test.** Both in `crates/cli/tests/cluster/api/notes/imports.rs`, the trial in `restores.rs`, and `a_change_that_is_made_while_an_import_catches_up_stands`.
