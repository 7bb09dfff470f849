# A visit's page had a number for a viewer who was still watching

**Found by** an independent test of the pages (screens-18).

**How it showed.** The name appeared only when the viewer left, and a search found nobody.

**Cause.** A name that is typed after joining was told only in `participants.left`.

**Fix.** A new name is stored among the minutes, which only pages read.

**Test.** `a_name_that_is_typed_after_joining_is_shown_and_found_at_once`, in `crates/control/src/visit/tests.rs`.
