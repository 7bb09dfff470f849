# A note is kept in another region than its recording

**Found by.** an independent test of far regions and power cuts (regions-6).

**Data leaves its region in plain use. With one fault, reads fail aloud.** P168, P302, P84.

A call was recorded in one region, and a note with a photograph was posted to a relay of the other. All three copies of the note were in that other region. When it failed, `GET /notes` of the call gave 503 for *all* its notes, and `recording fetch` exited with 1, although the call's own region and etcd were well. If that region is lost, so is the note, while its recording lasts.

It repeated 2 times of 2. In the control both notes were posted in the call's region, and all was read.

**Cause.** `crates/server/src/cluster.rs:66` and `:188`: a note is published through the first three members of the relay that took the request, whatever region the recording's record names.

**Fix.** A note enters by the relays of the region that its take's record names. For a take that is not recorded, that is the region of its other notes, or else of the call's homes. If none of that region's first three relays answers, the note is saved where it was posted. The first fix went by the member list alone, and so refused notes for as long as the regions were cut apart (undo-5, never released).

**Cost.** In a cluster of several regions a note takes one more read of the catalog and one more request, which takes 2 s while its region is cut off.

**Test.** `a_note_is_saved_in_the_region_of_its_recording` and `a_region_that_does_not_answer_is_not_where_a_note_is_saved`.
