# Newcomers were sent a deleted note

**Found by** reading the code.

**How it showed.** It has shown only in tests. A deletion got 204, and relays went on sending the note's words to newcomers for up to ten minutes.

**Cause.** The API answered before it told the call, and gave that up after 15 tries. Those could all fail while the first home was out of reach, or while the call was at its limit of posts. One relay's word that the call was not live also ended the tries, as it did for [any news of a note](news-of-a-note-was-dropped-on-one-relays-word.md).

**Fix.** The deletion of a note that was written in the last eleven minutes is confirmed only once the call has heard, or all relays agree that it is not live. After 8 s the answer is 503, and the relay goes on trying for as long as a board may have the words. A deletion is exempt from the limit while the board has those.

That adds about half a second to such a deletion if the call is not live, and two if a relay is silent. A relay that is cut off from both homes still has the words until it hears them again.

**Test.** `a_deletion_is_confirmed_only_once_its_call_has_heard_and_is_told_however_late` and `a_call_that_is_too_busy_for_more_notes_still_hears_of_a_deletion`.
