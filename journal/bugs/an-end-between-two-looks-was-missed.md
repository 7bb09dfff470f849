# A call's end was missed if the next camera began within a second

**Found by** a run of the tests on busy cores, in which `whoever_comes_to_an_unrecorded_visit_has_the_notes_of_all_its_takes_and_of_no_earlier_visit` failed once.

**How it showed.** A viewer of the next run was allowed to add a note to a take of the last.

**Cause.** It is inferred from the code. A home looked at its calls once a second, and reported an end only if the take was still the finished one. Otherwise the two runs were told and billed as one, and shared their notes.

**Fix.** A router records the last take that it has seen finish, and the home reports that end before the next take.

**Test.** `an_end_is_told_although_the_next_take_has_begun_by_the_next_look`, in `crates/server/src/events/reporter.rs`.
