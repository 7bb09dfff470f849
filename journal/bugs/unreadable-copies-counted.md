# Copies that could not be read counted as copies

**Found by.** An independent test of the recording core (saved-7), and one of the operator's tools (operator-3).

**How it showed.** One of two disks failed every read, or came back read-only. `status` still ended with "Recordings are safe".

**Cause.** Such copies stay listed, so that readers call them out of reach and not lost. The audit could not tell them from good ones.

**Fix.** A holder also reports which of its listed frames it cannot read. `Protection` in the catalog leaves those out, for the audit, repair and drains alike.

**Test.** `copies_that_cannot_be_read_do_not_count_until_they_can`, `copies_that_could_not_be_read_at_the_start_do_not_count`.

**Cost.** A take's record has one more field at its end.
