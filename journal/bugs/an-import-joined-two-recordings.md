# An import joined two recordings, and never expired

**Found by.** Independent tests of the operator's tools (ops-4 and ops-5) and of the recording core (takes-9).

**How it showed.** Two visits with a close between them were one recording after a fetch and an import, so deleting the first erased the second. One recording became two if the new call had once been ended.
An imported recording did not expire by the call's `keep_s`, and its age counted from its import.

**Cause.** An upload said neither which recording it was of nor when it was made. The catalog grouped it by pauses and by the new call's ends, and dated it by when relays had last heard its importer.

**Fix.** An upload states its source's recording and date. It joins only uploads that state the same recording, belongs to the call that it is sent to, and ages from its last frame.
The importer dates a recording by its first take's number, as the guide promises, and later takes by how far apart the source's relays had them. So a camera whose clock was behind makes an import expire early, which the date of the source's relays would not.

**Test.** `a_deletion_erases_no_confirmed_frame_that_its_listing_has_not_shown`, whose trials import, and `an_import_is_of_the_call_that_it_is_sent_to_and_expires_by_the_date_that_it_states`.
