# A restarted camera hid a visit's notes

**Found by** an independent test of what a back end and its users meet (gate-2).

**How it showed.** The camera of an unrecorded call was stopped in order and started ten seconds later. That was one visit, and a viewer who then came was listed none of its earlier notes.

**Cause.** The ledger stored the takes of its open run, which ends when the camera finishes. A visit lasts through five minutes.

**Fix.** An unrecorded run passes its takes on to the next of its visit. At first a recorded one did too, and an older test showed that viewers could then write on a finished recording. A viewer still gets none whose [tickets are void](../../docs/guide/access.md#runs-and-tickets), as they are two minutes after a finish or once the call is opened again, since the next guests may be strangers. So between two and five minutes the notes stay hidden.

**Test.** `the_takes_by_which_viewers_get_notes_outlast_a_finish_of_the_camera_within_a_visit`, and `whoever_comes_to_an_unrecorded_visit_has_the_notes_of_all_its_takes_and_of_no_earlier_visit`. That one took a finish alone for the end of a visit. It now closes and opens the call, and then asserts the same.
