# A newcomer was sent notes of an earlier visit, and deleted ones

**Found by.** An independent test of notes (notes-3).

**How it showed.** For ten minutes, a newcomer's relay sent it the words of notes that the API refused it: those of the previous visit, those of a deleted recording, and one that had been deleted after its take had ended.

**Cause.** Shards did not look at the take of a note's news. Routers refused news of a deletion unless its take was live, so the old news stayed. A board also let earlier news replace later news, if it came second.

**Fix.** A note's words go only to connections on which its take is the one shown. A take that is live cannot be deleted and is of the present visit, so nothing has to announce the end of a visit or the deletion of a recording, and no lost announcement can expose one.
News of a deletion is accepted for any take, and a board keeps the highest version.

**What is left.** If the API cannot tell the first home that a note on the live take is deleted, newcomers are sent it for the rest of its ten minutes.

**Tests.** `a_newcomer_is_sent_only_the_notes_of_the_live_take_and_all_are_told_of_any_deletion` in `relay/tests/cluster/admissions.rs`, and the one in `relay/src/board.rs`.
