# One damaged disk ended the confirmation of a running take

**Found by.** An independent test of the recording core (takes-5).

**How it showed.** With 6,000 separate damaged frames on a third holder, every commit was refused as having too many gaps, although the take had none. The camera changed homes again and again, and `status` said safe.

**Cause.** A commit was judged by the size of the whole record, which includes what each holder reports of its own disk. The refusal also told the camera to begin a new take, which no camera did.

**Fix.** A commit is refused only if it breaks the saved frames into more than 4,096 runs, and commits have 32 KiB in a record that reports cannot take. A publisher begins a new take of the same stream after 1,024 gaps, so it never meets that refusal.

**Test.** `a_holder_that_has_thousands_of_holes_stops_no_confirmation`, `a_take_is_spent_by_the_number_of_its_gaps_and_not_by_their_length`. No real camera was run to 1,024 gaps, which takes over eight hours.
