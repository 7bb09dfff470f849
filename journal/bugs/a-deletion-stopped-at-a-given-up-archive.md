# A deletion stopped at the first take of a given-up archive

**Found by.** An independent test of the operator's tools (tools-15).

**How it showed.** `recording delete CALL` failed on the same take each time, and never reached the next.

**Cause.** It stopped at its first error.

**Fix.** A take that only the archive has yet to erase is reported at the end, after the others have been deleted.

**Test.** `a_deletion_goes_on_past_takes_whose_archive_has_been_given_up`.
