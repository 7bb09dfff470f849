# A burst of notes passed the limit, and stalled every call's notes

**Found by.** An independent test of what is kept (keep-5).

**How it showed.** 400 notes came at once through one relay. All were accepted, and for a minute that relay listed no other call's notes.

**Cause.** The limit counted only notes that a listing showed, and all 400 shared one listing. Their saves then held all of the turns that a node has for notes.

**Fix.** A node also counts those that it is saving. It saves four of one call at once, and twelve in all, which leaves four turns to readers.

**What is left.** A burst that is spread over several relays gets the minute's room at each.

**Test.** `a_burst_in_one_call_gets_only_its_room_and_holds_up_no_other_call`.

**What the fix broke.** A change waited for its turn while it held the note's claim, which lapsed, so it got 503 (twice-4, never released). It now waits before it takes the claim. The test is `changes_that_wait_for_their_calls_turn_hold_no_claims`.
