# The last good copy was dropped on another relay's receipt

**Found by.** An independent test of the known issues (known-2).

**How it showed.** An object was cut short just after one holder had read it back. The last holder then dropped its copy unread.

**Cause.** In a bucket, a holder believed for 20 s another's note of what it had read back.

**Fix.** Those notes are gone, and each holder reads back for itself. Keeping them for all but the last holder was rejected, since two holders that drop at once would each take the other for the last.

**Test.** `a_holder_keeps_the_frames_of_an_object_that_was_damaged_after_another_read_it_back`.

**Cost.** A take is downloaded from a bucket once by each holder, usually three times in place of once.

**The script,** without its wait for a receipt, fails on 979a6056 and passed six times of seven. In the other run frames 118 and 119 were gone. The third holder probably never had them, since repair passes over what is archived, but that run did not record what it held.
